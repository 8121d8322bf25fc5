-- How a logical subscriber learns that its publisher has swept an erasure. See SweepMarkers.java.
-- A subject is written as a hash, so that a role which may read these tables cannot list the erased.

CREATE OR REPLACE FUNCTION cenotaph_private.marker(subject text) RETURNS bytea STABLE
RETURN sha256(convert_to(subject, 'UTF8'));

-- This database's own sweeps. A team adds the table to each publication of personal tables.
CREATE TABLE IF NOT EXISTS cenotaph.swept (marker bytea, generation bigint, PRIMARY KEY (marker, generation));

-- The publishers' sweeps, by the subscription that brought word of them.
CREATE TABLE IF NOT EXISTS cenotaph.heard (marker bytea, subscription name, generation bigint,
  PRIMARY KEY (marker, subscription, generation));

-- A marker that arrives is not stored as this database's own, or its own subscribers would take it for one.
CREATE OR REPLACE FUNCTION cenotaph_private.hear() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  via name := (SELECT subname FROM pg_stat_get_subscription(NULL) w JOIN pg_subscription s ON s.oid = w.subid
    WHERE w.pid = pg_backend_pid());
BEGIN
  IF via IS NULL THEN
    RETURN NEW;
  END IF;
  INSERT INTO cenotaph.heard VALUES (NEW.marker, via, NEW.generation) ON CONFLICT DO NOTHING;
  RETURN NULL;
END $$;

CREATE OR REPLACE TRIGGER hear BEFORE INSERT ON cenotaph.swept FOR EACH ROW EXECUTE FUNCTION cenotaph_private.hear();
ALTER TABLE cenotaph.swept ENABLE REPLICA TRIGGER hear;

-- Each link's added columns. They are named in the order in which links came, and a subscription matches them by name.
CREATE OR REPLACE VIEW cenotaph_private.own_stamp AS
SELECT id, relation, place, rule #>> '{listed,name}' AS name,
  jsonb_build_array(link -> 'subject', link #> '{via,table}', link #> '{via,on}', link #> '{via,where}') AS link,
  jsonb_build_object('stamp', link -> 'stamp', 'generation', link -> 'generation') AS columns
FROM cenotaph.attached, jsonb_array_elements(rule -> 'links') WITH ORDINALITY l (link, place);

-- So they go to subscribers as markers of a second kind, which are longer than a hash. Their generation is the time.
CREATE OR REPLACE FUNCTION cenotaph_private.publish_stamps() RETURNS void LANGUAGE sql AS $$
  WITH own AS (SELECT convert_to(jsonb_build_array(name, link, columns)::text, 'UTF8') AS marker FROM cenotaph_private.own_stamp),
  newest AS (SELECT coalesce(max(generation), 0) AS at FROM cenotaph.swept WHERE length(marker) > 32)
  INSERT INTO cenotaph.swept SELECT marker, (SELECT greatest(at + 1, cenotaph.now_ms()) FROM newest) FROM own
  WHERE EXISTS (TABLE own EXCEPT SELECT marker FROM cenotaph.swept WHERE length(marker) > 32 AND generation = (TABLE newest))
  ON CONFLICT DO NOTHING
$$;
CREATE INDEX IF NOT EXISTS heard_stamps ON cenotaph.heard (subscription, generation) WHERE length(marker) > 32;

-- The links of subscribed tables that have other columns on their publisher.
CREATE OR REPLACE VIEW cenotaph_private.misread_stamp AS
WITH said AS MATERIALIZED (
  SELECT subscription, convert_from(marker, 'UTF8')::jsonb AS said, rank() OVER (PARTITION BY subscription ORDER BY generation DESC)
  FROM cenotaph.heard WHERE length(marker) > 32)
SELECT DISTINCT own.*, said -> 2 AS published FROM cenotaph_private.own_stamp own
JOIN said ON rank = 1 AND said ->> 0 = name AND said -> 1 = link AND said -> 2 <> columns
WHERE EXISTS (SELECT FROM cenotaph.member m JOIN pg_subscription_rel ON srrelid = m.relation
  JOIN pg_subscription s ON s.oid = srsubid WHERE m.id = own.id AND subname = subscription);

-- The generation that a subject was at where the subscriptions have got to. See UnjudgedRows.java.
CREATE OR REPLACE FUNCTION cenotaph_private.generation_heard(subject text) RETURNS bigint STABLE
RETURN (SELECT coalesce(max(generation) + 1, 1) FROM cenotaph.heard WHERE marker = cenotaph_private.marker(subject));

-- Asked once for each statement on a table whose links differ in what they mean. On a subscriber, it fails until the
-- publisher's names for the stamps have arrived, and are this database's too.
CREATE OR REPLACE FUNCTION cenotaph_private.reads_stamps_rightly(table_id integer) RETURNS boolean STABLE LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_subscription_rel) THEN
    PERFORM cenotaph_private.refuse_unfenced(relation) FROM (
      SELECT relation FROM cenotaph_private.misread_stamp WHERE id = table_id
      UNION ALL
      SELECT m.root FROM pg_subscription_rel markers JOIN pg_subscription_rel fed USING (srsubid) JOIN cenotaph.member m ON m.relation = fed.srrelid
      WHERE markers.srrelid = 'cenotaph.swept'::regclass AND markers.srsubstate IN ('i', 'd') AND m.id = table_id) doubtful;
  END IF;
  RETURN true;
END $$;
