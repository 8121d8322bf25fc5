-- What a database says of its own past, which an agent compares with what the store's agents have served. See History.java.

-- A promotion or a recovery to a point in time begins a timeline, and loading a dump writes the secret's row anew.
CREATE OR REPLACE FUNCTION cenotaph_private.branch() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN concat_ws('-', (pg_control_system()).system_identifier, left(pg_walfile_name(pg_current_wal_insert_lsn()), 8),
    (SELECT xmin FROM cenotaph.secret LIMIT 1));
END $$;

-- A run is one start of the server. The table has those whose every commit is still here: it is unlogged, so a crash, a
-- promotion and a base backup all leave it empty.
CREATE OR REPLACE FUNCTION cenotaph_private.note_run() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM cenotaph.run WHERE branch <> cenotaph_private.branch();
  IF NOT EXISTS (SELECT FROM cenotaph.run WHERE epoch = cenotaph.epoch()) THEN
    -- Only the empty table has kept a lease from running on after a backend's crash.
    PERFORM setval('cenotaph.lease', cenotaph.epoch()) WHERE pg_sequence_last_value('cenotaph.lease') IS NOT NULL;
    INSERT INTO cenotaph.run (epoch, branch) VALUES (cenotaph.epoch(), cenotaph_private.branch());
  END IF;
END $$;

-- An administrator's word that this database is to be served, although another has been served in its place.
CREATE OR REPLACE FUNCTION cenotaph.reinstate() RETURNS void LANGUAGE sql AS $$
  UPDATE cenotaph.history SET reinstated = true
$$;

-- cenotaph.move_group has the time of the newest move to each of these groups of subjects, and of the newest that a
-- restore has undone. See RecentMoves.java.
CREATE OR REPLACE FUNCTION cenotaph_private.move_group_of(subject text) RETURNS integer LANGUAGE sql STABLE
RETURN get_byte(sha256(convert_to(subject, 'UTF8')), 0) % 64;

-- Dates the committed moves to these owners, or some of anyone's. So a backup has each move up to its moves_through_ms.
-- That stands still while the database lacks a move which it is required to have. See KnownMoves.java.
CREATE OR REPLACE FUNCTION cenotaph_private.date_moves(required_ms bigint, receivers text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  date_ms bigint;
BEGIN
  UPDATE cenotaph.history SET moves_through_ms = greatest(moves_through_ms + 1, cenotaph.now_ms())
  WHERE moves_through_ms >= required_ms AND EXISTS (SELECT FROM cenotaph.new_move WHERE (receiver = ANY (receivers)) IS NOT FALSE)
  RETURNING moves_through_ms INTO date_ms;
  IF FOUND THEN
    WITH taken AS (DELETE FROM cenotaph.new_move WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM cenotaph.new_move WHERE (receiver = ANY (receivers)) IS NOT FALSE
      LIMIT CASE WHEN receivers IS NULL THEN 10000 END)) RETURNING *),
    grouped AS (INSERT INTO cenotaph.move_group AS had
      SELECT DISTINCT cenotaph_private.move_group_of(cenotaph_private.subject_of(receiver)), date_ms FROM taken
      ON CONFLICT (id) DO UPDATE SET at_ms = greatest(had.at_ms + 1, excluded.at_ms))
    INSERT INTO cenotaph.dated_move SELECT DISTINCT receiver, giver, attached, date_ms FROM taken
    ON CONFLICT (receiver, giver, attached) DO UPDATE SET at_ms = excluded.at_ms;
  END IF;
END $$;

-- An administrator's word that the rows whose moves a restore has undone are dealt with. The fault gives the number.
CREATE OR REPLACE FUNCTION cenotaph.accept_lost_moves(through_ms bigint) RETURNS void LANGUAGE sql AS $$
  UPDATE cenotaph.history SET moves_through_ms = greatest(moves_through_ms, through_ms);
  UPDATE cenotaph.move_group SET lost_ms = NULL WHERE lost_ms <= through_ms;
  DELETE FROM cenotaph.missing_move WHERE NOT EXISTS (SELECT FROM cenotaph.move_group WHERE lost_ms IS NOT NULL)
$$;
