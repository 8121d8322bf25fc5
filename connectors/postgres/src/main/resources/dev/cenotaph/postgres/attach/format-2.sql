-- What format 2 adds to the tables of format 1.
ALTER TABLE cenotaph.state
  ADD owner bigint NOT NULL DEFAULT 0,
  ADD last_table_id integer NOT NULL DEFAULT 0,
  ADD repaired_at_ms bigint NOT NULL DEFAULT 0;
UPDATE cenotaph.state SET format = 2;
ALTER TABLE cenotaph.fence
  ADD erased_at timestamptz DEFAULT now(),
  -- The generation that a row must have to show. No row has the one of a tombstone.
  ADD live bigint GENERATED ALWAYS AS (
    CASE generation % 2 WHEN 1 THEN generation ELSE -9223372036854775807 END) STORED;
ALTER TABLE cenotaph.backup ADD recorded boolean NOT NULL DEFAULT false;
CREATE TABLE cenotaph.deleted_backup (id text PRIMARY KEY, at timestamptz NOT NULL);
CREATE UNLOGGED SEQUENCE cenotaph.heartbeat;

-- Apps may not name anything in this schema. Policies were parsed when they were made, so they can
-- still use it. That is how every query meets the fences while no role can list them.
CREATE SCHEMA cenotaph_private;
ALTER TABLE cenotaph.fence SET SCHEMA cenotaph_private;
CREATE VIEW cenotaph.fence AS TABLE cenotaph_private.fence;
-- This hides no row. It keeps pg_stats, which heeds no schema, from showing samples of the ids.
ALTER TABLE cenotaph_private.fence ENABLE ROW LEVEL SECURITY;
CREATE POLICY cenotaph_statistics ON cenotaph_private.fence USING (true);

-- The personal tables. The scripts are formats, whose argument is a table or a partition.
CREATE TABLE cenotaph.attached (
  id integer PRIMARY KEY,
  relation regclass NOT NULL UNIQUE,
  rule jsonb NOT NULL,
  -- What the fence needs the table to go on having.
  columns name[] NOT NULL,
  triggers name[] NOT NULL,
  policy_judges_writes boolean NOT NULL,
  policy_script text NOT NULL,
  trigger_script text NOT NULL,
  sweep_script text NOT NULL,
  -- The links that have no generation column, and the policy that hides their undated rows.
  unstated name[] NOT NULL,
  undated_script text NOT NULL
);

-- A name of * stands for every table of the schema.
CREATE TABLE cenotaph.impersonal (schema name, name name, PRIMARY KEY (schema, name));

-- The file's "accept": what the team vouches for.
CREATE TABLE cenotaph.accepted (name text PRIMARY KEY);

-- Tables and partitions that had rows while they were not fenced. The agent moves this news to the
-- state, because a team's long migration must not hold that row's lock.
CREATE TABLE cenotaph.taken_in (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  attached integer NOT NULL,
  relation regclass NOT NULL
);

-- Where rows may lack their true generations. Until the agent has installed every fence, these are
-- searched for the rows of reopened subjects. A link is a subject column, or empty for the joins.
CREATE TABLE cenotaph.dating (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  attached integer NOT NULL,
  link name NOT NULL,
  -- Null for the whole table.
  part regclass
);

-- What those searches found. An entry lapses when its subject is erased again, which takes every row.
CREATE TABLE cenotaph.undated_link (
  subject text COLLATE "C",
  generation bigint,
  attached integer,
  link name,
  PRIMARY KEY (subject, generation, attached, link)
);

-- Joined tables in which attach found rows that earlier erasures may have left with no owner.
CREATE TABLE cenotaph.left_behind (attached integer PRIMARY KEY);

-- The views that attach made obey the fence, so that detach can put them back.
CREATE TABLE cenotaph.bound_view (relation regclass PRIMARY KEY);

CREATE TABLE cenotaph.secret (secret bytea PRIMARY KEY);
INSERT INTO cenotaph.secret VALUES (uuid_send(gen_random_uuid()) || uuid_send(gen_random_uuid()));

-- What is known of a value by its keyed hash. Mostly it is a join key that led to an erased subject.
-- The kind says which join, or else that a row was anonymized or written at a later generation.
CREATE TABLE cenotaph.key (
  hash bytea,
  subject text COLLATE "C",
  generation bigint,
  kind text COLLATE "C" NOT NULL,
  -- The place in the fence log of the erasure of the key's last owner.
  position bigint NOT NULL,
  -- A live subject has taken the key since.
  released boolean NOT NULL DEFAULT false,
  PRIMARY KEY (hash, subject, generation)
);
-- On plain columns, the planner would use it for a look-up by hash, and read all of a subject's keys.
CREATE INDEX ON cenotaph.key ((subject || ' ' || kind));

-- No index finds a row by a hash, so the keys themselves wait here until the rows are verified to
-- be gone. They reach no log and no base backup. If they are lost, a scan finds them again.
CREATE UNLOGGED TABLE cenotaph.hint (
  subject text COLLATE "C" NOT NULL,
  kind text COLLATE "C" NOT NULL,
  hash bytea NOT NULL,
  key text[] NOT NULL
);
CREATE INDEX ON cenotaph.hint (subject, kind, hash);

-- When each erasure next has kept rows that fall due.
CREATE TABLE cenotaph.reminder (position bigint PRIMARY KEY, due_ms bigint NOT NULL);
CREATE INDEX ON cenotaph.reminder (due_ms);
