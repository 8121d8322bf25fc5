-- The stamp that one link of the row t gets, from the old fence's claims. It is null if they leave a doubt.
-- A claim stands if it comes from a row or from a key's last holder, and not from the record of an erasure.
(SELECT CASE
    -- The old fence hid the row for an erasure whose fence has yet to be installed.
    WHEN bool_or(current) AND NOT bool_or(standing AND current) THEN NULL
    WHEN count(*) = 0 THEN CASE WHEN NOT ${lost} THEN '{}'::text[] END
    WHEN NOT bool_or(current) THEN (array_agg(DISTINCT owner ORDER BY owner))[1:CASE WHEN ${many} THEN count(*) ELSE 1 END]
    WHEN ${inherited} THEN NULL
    WHEN ${many} THEN array_agg(DISTINCT owner ORDER BY owner) FILTER (WHERE standing AND current OR owed AND NOT current)
    WHEN count(DISTINCT owner) FILTER (WHERE standing AND current) = 1 THEN ARRAY[min(owner) FILTER (WHERE standing AND current)] END
  FROM (
    SELECT c.subject, c.generation, c.standing, (c.generation || ':' || c.subject) COLLATE "C" AS owner,
      c.generation = coalesce(f.live, 1) AS current,
      -- A row with a live owner still owes an erased one, if it was shared and is yet to be anonymized.
      c.shared OR ${clears} AND c.standing AND f.position > ${written} AND NOT EXISTS (
        SELECT FROM cenotaph.key k WHERE k.subject || ' ' || k.kind >= c.subject || ' ' AND k.subject || ' ' || k.kind < c.subject || '!'
          AND k.subject = c.subject AND k.generation = c.generation AND k.kind LIKE '%key %' AND k.position > 0 OFFSET 0) AS owed
    FROM (${claims}) c LEFT JOIN LATERAL (
      SELECT live, position FROM cenotaph_private.fence WHERE subject = c.subject COLLATE "C" OFFSET 0) f ON true) claim
  WHERE ${counts})
