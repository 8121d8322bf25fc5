-- The tables that format 5 has gained since 0.6.0, which passes them over. An agent adds them, and locks nothing of an app's.

-- The columns that a trigger may have copied an erased value into. See Copies.java.
CREATE TABLE IF NOT EXISTS cenotaph.suspect (attached integer, column_name name, origin text NOT NULL, PRIMARY KEY (attached, column_name));

-- The swept keys in the order of their coming, for the agents to copy to their disks. See ErasureRecord.java.
-- A row has the digests of one owner's keys, one after another. Its number is 0 if an agent has given it back.
DO $$
BEGIN
  IF to_regclass('cenotaph.swept_batch') IS NULL THEN
    CREATE TABLE cenotaph.swept_batch (attached integer NOT NULL, kind text NOT NULL, owner text NOT NULL, digests bytea NOT NULL,
      n bigint NOT NULL DEFAULT nextval('cenotaph.key_order'));
    CREATE INDEX ON cenotaph.swept_batch (n);
    ALTER TABLE cenotaph.swept_batch ENABLE ROW LEVEL SECURITY;
    INSERT INTO cenotaph.swept_batch SELECT attached, kind, owner, string_agg(digest, '')
    FROM (SELECT *, row_number() OVER () / 10000 AS lot FROM cenotaph.swept_key) k GROUP BY lot, attached, kind, owner;
  END IF;
END $$;
