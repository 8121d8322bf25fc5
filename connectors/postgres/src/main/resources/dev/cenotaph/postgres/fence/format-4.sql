-- What format 4 changes in the tables of format 3. Owners are on the rows, so no key is recorded.

UPDATE cenotaph.state SET format = 4;

-- A first attach is stamping the rows. No agent runs yet, so writes need no lease and refusals are not audited.
ALTER TABLE cenotaph.state ADD attaching boolean NOT NULL DEFAULT false;

-- How many of a subject's rows were changed ahead of its sweep, which reports them as its own.
CREATE TABLE cenotaph.credit (subject text COLLATE "C" PRIMARY KEY, rows bigint NOT NULL);
ALTER TABLE cenotaph.credit ENABLE ROW LEVEL SECURITY;
INSERT INTO cenotaph.credit SELECT subject, count(*) FROM cenotaph.key WHERE kind = 'credit' GROUP BY 1;

DROP TABLE IF EXISTS cenotaph.key, cenotaph.hint, cenotaph.former, cenotaph.retaken, cenotaph.left_behind,
  cenotaph.cleared, cenotaph.label, cenotaph.copied, cenotaph.unvouched, cenotaph.arrived, cenotaph.loaded,
  cenotaph.dating, cenotaph.undated_link CASCADE;
ALTER TABLE cenotaph.attached DROP policy_judges_writes CASCADE, DROP unstated CASCADE, DROP undated_script CASCADE,
  -- The names of the table's CHECK constraints that the fence needs.
  ADD checks name[] NOT NULL DEFAULT '{}';
ALTER TABLE cenotaph.taken_in DROP loaded CASCADE;
ALTER TABLE cenotaph.judged DROP leaving CASCADE;

-- The tables whose rows got their generations from attach. Until the agent has installed every fence, they are
-- searched for the rows of reopened subjects. See undated.sql.
CREATE TABLE cenotaph.dating (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), attached integer NOT NULL);

-- What those searches found. An entry lapses when its subject is erased again, which takes every row.
CREATE TABLE cenotaph.undated_subject (
  subject text COLLATE "C",
  generation bigint,
  attached integer,
  PRIMARY KEY (subject, generation, attached)
);
ALTER TABLE cenotaph.undated_subject ENABLE ROW LEVEL SECURITY;

-- These are logged, so standbys get them. See Standbys.java.
CREATE SEQUENCE cenotaph.standby_installed_by;
CREATE SEQUENCE cenotaph.standby_ticket;
CREATE SEQUENCE cenotaph.standbys_leased_until_ms;
DO $$
BEGIN
  FOR slot IN 0..7 LOOP
    EXECUTE format('CREATE SEQUENCE cenotaph.standby_lease_%s MINVALUE -9223372036854775808', slot);
  END LOOP;
END $$;
