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

-- Since when the database has lacked a move, or has been another history than the one that made its moves. See LostMoves.java.
CREATE TABLE IF NOT EXISTS cenotaph.missing_move (since timestamptz PRIMARY KEY DEFAULT now());

-- Notes that the database may lack a move to anyone.
CREATE OR REPLACE FUNCTION cenotaph_private.doubt_all_moves() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO cenotaph.move_group SELECT id, at_ms, at_ms FROM generate_series(0, 63) id,
    (SELECT greatest(max(at_ms) + 1, cenotaph.now_ms()) FROM cenotaph.move_group) newest (at_ms)
  ON CONFLICT (id) DO UPDATE SET at_ms = excluded.at_ms, lost_ms = excluded.lost_ms;
END $$;

-- For a row that a dump puts back into a table whose rows change hands. It may be from before a move.
CREATE OR REPLACE FUNCTION cenotaph_private.note_reload(part oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF cenotaph_private.is_restoring() AND part <> ALL (coalesce(nullif(current_setting('cenotaph.loading', true), ''), '{}')::oid[])
      AND (EXISTS (TABLE cenotaph.move_group) OR EXISTS (TABLE cenotaph.new_move)) THEN
    INSERT INTO cenotaph.missing_move DEFAULT VALUES ON CONFLICT DO NOTHING;
    IF FOUND THEN
      PERFORM cenotaph_private.doubt_all_moves();
    END IF;
  END IF;
END $$;
