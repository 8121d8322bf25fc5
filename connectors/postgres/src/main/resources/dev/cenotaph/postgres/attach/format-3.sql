-- What format 3 adds to the tables of format 2.

UPDATE cenotaph.state SET format = 3;

-- Whose a join key was when its last row in the joined table was deleted, or took another key. The
-- rows under it stay theirs until someone else takes it, or their erasure moves it to cenotaph.key.
CREATE SEQUENCE cenotaph.key_order;
CREATE TABLE cenotaph.former (
  hash bytea,
  subject text COLLATE "C",
  generation bigint,
  kind text COLLATE "C" NOT NULL,
  key text[] NOT NULL,
  -- The newest fence and the transaction at the leaving. Whoever held the key then, and was live, has it still.
  position bigint NOT NULL DEFAULT 0,
  left_by xid8 NOT NULL DEFAULT pg_current_xact_id(),
  -- The agent has seen every writer end that was open at the leaving.
  checked boolean NOT NULL DEFAULT false,
  -- When the agent next looks whether it is still needed.
  check_at timestamptz NOT NULL DEFAULT now() + '10 minutes',
  n bigint NOT NULL DEFAULT nextval('cenotaph.key_order'),
  PRIMARY KEY (hash, subject, generation)
);
CREATE INDEX ON cenotaph.former (check_at);
CREATE INDEX ON cenotaph.former ((subject || ' ' || kind));

-- A transaction with an old snapshot cannot see, and so cannot delete, the former holders of a key
-- that it takes. It notes the key here, and the agent deletes them. Readers could not tell by themselves once
-- that transaction has left the key again. A row under a key that had none notes it too, and so waits for nobody.
CREATE TABLE cenotaph.retaken (hash bytea, n bigint DEFAULT nextval('cenotaph.key_order'), PRIMARY KEY (hash, n));
CREATE VIEW cenotaph.former_holder WITH (security_invoker) AS SELECT * FROM cenotaph.former f
WHERE NOT EXISTS (SELECT FROM cenotaph.retaken r WHERE r.hash = f.hash AND r.n > f.n OFFSET 0);

-- The tables and partitions whose rows the fence has judged. One that is dumped and restored brings
-- its policies back with it, but not its oid.
CREATE TABLE cenotaph.judged (
  relation regclass NOT NULL,
  attached integer NOT NULL,
  -- Its keys' holders have been noted as former ones, because it is about to be dropped or detached.
  leaving boolean NOT NULL DEFAULT false
);
CREATE INDEX ON cenotaph.judged (relation);
ALTER TABLE cenotaph.judged REPLICA IDENTITY FULL;

-- The names that cenotaph_private.fenced_columns gave at the attach.
ALTER TABLE cenotaph.attached ADD fenced_by name[];

-- The ownerless rows may have null join columns, because a foreign key's action cut them loose.
ALTER TABLE cenotaph.left_behind ADD nulled boolean NOT NULL DEFAULT false;

-- The subject and join columns that a foreign key may have set to null with no record of the owner.
CREATE TABLE cenotaph.cleared (attached integer, name text, PRIMARY KEY (attached, name));

-- The labels that the enums in keys have had. See enum-labels.sql.
CREATE TABLE cenotaph.label (type regtype, label name, PRIMARY KEY (type, label));

-- The search for rows under keys that have changed hands needs no fence, so it runs once.
ALTER TABLE cenotaph.dating ADD searched boolean NOT NULL DEFAULT false;

ALTER TABLE cenotaph.undated_link
  -- The erased subject who had the rows' key before, and whose rows they may be. It is a reserved
  -- id, which nobody has, if the doubt is between two generations of one subject.
  ADD predecessor text COLLATE "C" NOT NULL DEFAULT 'invalid:',
  -- An upgrade doubts rows that apps have been using, and leaves them in view.
  ADD hidden boolean NOT NULL DEFAULT true,
  -- The partition whose generation column is in doubt, or 0 for the whole table.
  ADD part regclass NOT NULL DEFAULT 0,
  DROP CONSTRAINT undated_link_pkey,
  ADD PRIMARY KEY (subject, generation, attached, link, predecessor, part);

-- It is a partition that was never fenced, so its rows may have their generations by the column's default.
ALTER TABLE cenotaph.taken_in ADD loaded boolean NOT NULL DEFAULT false;

-- A fence says only when its subject was last erased, and moves at a reopening. Where rows can be
-- kept, each erasure's own place and time are needed for as long as they are.
CREATE TABLE cenotaph.erasure (
  subject text COLLATE "C",
  generation bigint,
  position bigint NOT NULL,
  at timestamptz NOT NULL,
  -- The rows of a table that is attached later may be newer than they say.
  last_table_id integer NOT NULL,
  PRIMARY KEY (subject, generation)
);

-- The order in which agents copy keys and erasures to their own records. It is 0 for those that came from such
-- a record, and null for older rows and those that a subscriber noted.
ALTER TABLE cenotaph.key ADD n bigint;
ALTER TABLE cenotaph.key ALTER n SET DEFAULT nextval('cenotaph.key_order');
ALTER TABLE cenotaph.erasure ADD n bigint DEFAULT nextval('cenotaph.key_order');
CREATE INDEX ON cenotaph.key (n) WHERE n IS NOT NULL AND kind LIKE 'key %';
CREATE INDEX ON cenotaph.erasure (n) WHERE n IS NOT NULL;

-- How much of each agent's record this copy of the database has, and the last n that the record has of it.
CREATE TABLE cenotaph.recalled (
  file text PRIMARY KEY,
  through bigint NOT NULL,
  copied bigint NOT NULL DEFAULT 0,
  -- How many rows the record has given back, and how many the other records had when it last copied those.
  gave bigint NOT NULL DEFAULT 0,
  others_gave bigint NOT NULL DEFAULT 0
);

-- The rules of every file that has been attached, each as a hash.
CREATE TABLE cenotaph.description (digest text PRIMARY KEY, attached_at_ms bigint NOT NULL);

-- A hash of what subscriptions had brought in past the fence, when the agent last looked.
ALTER TABLE cenotaph.state ADD subscribed bigint NOT NULL DEFAULT 0;

-- The first copies that the agent has noted. Those from before this format count as rows that attach found.
CREATE TABLE cenotaph.copied (relation oid, lsn pg_lsn, PRIMARY KEY (relation, lsn));
INSERT INTO cenotaph.copied SELECT DISTINCT srrelid, srsublsn FROM pg_subscription_rel WHERE srsublsn IS NOT NULL;

-- The tables whose copied rows may have owners that only the publisher knows.
CREATE TABLE cenotaph.unvouched (
  attached integer PRIMARY KEY,
  after_erasure boolean NOT NULL,
  -- The agent has looked, and the doubt stands.
  searched boolean NOT NULL DEFAULT false
);

-- The positions of the fences whose shared rows have been cleared. Reads are spared the later ones that the agent
-- is clearing before it reports them, until the lease that was running at their install ends. See shared-rows.sql.
ALTER TABLE cenotaph.state ADD cleared int8multirange NOT NULL DEFAULT '{}', ADD spared_after bigint,
  ADD spared_until_ms bigint;

-- A promoted standby has the mark of a purge, but its own log was never overwritten.
ALTER TABLE cenotaph.state ADD purged_timeline text NOT NULL DEFAULT '00000001';

-- One refusal, from a writer that could open no second connection. See link.sql.
CREATE UNLOGGED SEQUENCE cenotaph.post_ticket;
DO $$
BEGIN
  FOR part IN 0..23 LOOP
    EXECUTE format('CREATE UNLOGGED SEQUENCE cenotaph.post_%s MINVALUE -9223372036854775808', part);
  END LOOP;
END $$;
CREATE UNLOGGED SEQUENCE cenotaph.post_taken;

-- A member of pg_read_all_data needs no grant, but is bound by this.
ALTER TABLE cenotaph.secret ENABLE ROW LEVEL SECURITY;
ALTER TABLE cenotaph.key ENABLE ROW LEVEL SECURITY;
ALTER TABLE cenotaph.hint ENABLE ROW LEVEL SECURITY;
ALTER TABLE cenotaph.former ENABLE ROW LEVEL SECURITY;
ALTER TABLE cenotaph.retaken ENABLE ROW LEVEL SECURITY;
ALTER TABLE cenotaph_link.login ENABLE ROW LEVEL SECURITY;
ALTER TABLE cenotaph.erasure ENABLE ROW LEVEL SECURITY;
ALTER TABLE cenotaph.refusal ENABLE ROW LEVEL SECURITY;
ALTER TABLE cenotaph.undated_link ENABLE ROW LEVEL SECURITY;
-- Policies read the fences as the caller, and judge each row by a function if they see none. See Claims.java.
CREATE POLICY cenotaph_unlisted ON cenotaph_private.fence AS RESTRICTIVE TO pg_read_all_data USING (false);
ALTER VIEW cenotaph.fence SET (security_invoker);
