-- What format 5 changes in the tables of format 4. It runs once, with the fence off and before the functions are defined.
UPDATE cenotaph.state SET format = 5;

DROP TABLE IF EXISTS cenotaph.renaming;

-- The number that each of a rule's "columns" has in the catalogue, and the table in which it has it.
ALTER TABLE cenotaph.attached ADD column_numbers smallint[] NOT NULL DEFAULT '{}', ADD numbered_in oid;

-- A hash of the SQL that each table's fence was made by. See Drift.java.
CREATE TABLE cenotaph.made_by (attached integer PRIMARY KEY, digest text NOT NULL);

-- The rows are coming from a dump, and are checked at the commit.
ALTER TABLE cenotaph.taken_in ADD from_dump boolean NOT NULL DEFAULT false;

-- A time, in milliseconds, that the server's clock is known to have passed. See mind_clock in lease.sql.
CREATE SEQUENCE cenotaph.clock;

-- See skipped-keys.sql.
CREATE TABLE cenotaph.skipped_key (attached integer NOT NULL, column_name name NOT NULL, sequence regclass NOT NULL, keys numrange NOT NULL);

-- See history.sql.
CREATE TABLE cenotaph.history (
  only_row boolean PRIMARY KEY DEFAULT true,
  term bigint NOT NULL DEFAULT 0,
  branch text,
  reinstated boolean NOT NULL DEFAULT false,
  run uuid,
  moves_through_ms bigint NOT NULL DEFAULT 0
);
INSERT INTO cenotaph.history DEFAULT VALUES;
CREATE UNLOGGED TABLE cenotaph.run (id uuid NOT NULL DEFAULT gen_random_uuid(), epoch bigint NOT NULL, branch text NOT NULL);
CREATE TABLE cenotaph.new_move (receiver text COLLATE "C" NOT NULL, giver text COLLATE "C" NOT NULL, attached integer NOT NULL);
CREATE TABLE cenotaph.dated_move (LIKE cenotaph.new_move, at_ms bigint NOT NULL, PRIMARY KEY (receiver, giver, attached));
CREATE INDEX ON cenotaph.dated_move (giver);
CREATE TABLE cenotaph.move_group (id integer PRIMARY KEY, at_ms bigint NOT NULL, lost_ms bigint);

-- A publication of all tables would refuse changes to these.
ALTER TABLE cenotaph.new_move REPLICA IDENTITY FULL;
ALTER TABLE cenotaph.skipped_key REPLICA IDENTITY FULL;

-- Two pages of nothing. See nap in lease.sql.
CREATE TABLE cenotaph.pillow AS SELECT FROM generate_series(1, 300);

-- When "attach --after" last gave rows to other ids. See KnownRules.java.
ALTER TABLE cenotaph.state ADD ids_changed_at_ms bigint;

-- On version 15, a promotion can leave an unlogged sequence unreadable, and an open transaction keeps it from being replaced.
DO $$
DECLARE
  unlogged regclass;
BEGIN
  FOR unlogged IN SELECT oid FROM pg_class WHERE relnamespace = 'cenotaph'::regnamespace AND relkind = 'S' AND relpersistence = 'u' LOOP
    EXECUTE format('ALTER SEQUENCE %s SET LOGGED', unlogged);
  END LOOP;
END $$;

-- How many refusals have found no room in the sequences, and how many of those the agent has taken. See post in link.sql.
CREATE SEQUENCE cenotaph.unposted;
CREATE SEQUENCE cenotaph.unposted_taken;
