-- What format 3 adds to the tables of format 2.

UPDATE cenotaph.state SET format = 3;

-- Whose a join key was when its last row in the joined table was deleted, or took another key. The
-- rows under it stay theirs until someone else takes it, or their erasure moves it to cenotaph.key.
CREATE TABLE cenotaph.former (
  hash bytea,
  subject text COLLATE "C",
  generation bigint,
  kind text COLLATE "C" NOT NULL,
  key text[] NOT NULL,
  PRIMARY KEY (hash, subject, generation)
);
CREATE INDEX ON cenotaph.former ((subject || ' ' || kind));

-- The tables and partitions whose rows the fence has judged. One that is dumped and restored brings
-- its policies back with it, but not its oid.
CREATE TABLE cenotaph.judged (relation regclass NOT NULL);
CREATE INDEX ON cenotaph.judged (relation);
ALTER TABLE cenotaph.judged REPLICA IDENTITY FULL;

-- The search for rows under keys that have changed hands needs no fence, so it runs once.
ALTER TABLE cenotaph.dating ADD searched boolean NOT NULL DEFAULT false;

ALTER TABLE cenotaph.undated_link
  -- The erased subject who had the rows' key before, and whose rows they may be. It is empty if the
  -- doubt is between two generations of one subject.
  ADD predecessor text COLLATE "C" NOT NULL DEFAULT '',
  -- An upgrade doubts rows that apps have been using, and leaves them in view.
  ADD hidden boolean NOT NULL DEFAULT true,
  DROP CONSTRAINT undated_link_pkey,
  ADD PRIMARY KEY (subject, generation, attached, link, predecessor);
