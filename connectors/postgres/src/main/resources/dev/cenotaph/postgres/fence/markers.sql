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
