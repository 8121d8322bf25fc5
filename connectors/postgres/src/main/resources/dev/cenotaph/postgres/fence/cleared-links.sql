-- In a table that moves, a row becomes nobody's by a link that the app has cleared. That waits for the commit, because a
-- framework also clears links just before it deletes what they lead to, and such a row must keep its owners.

-- No row of these is ever committed. See table/let-go.sql. The second has one for each transaction that has any of the first.
CREATE UNLOGGED TABLE IF NOT EXISTS cenotaph.cleared_link (
  link text, part oid, file oid, place tid, digest bytea, key jsonb, owners text[] COLLATE "C", earlier tid);
CREATE UNLOGGED TABLE IF NOT EXISTS cenotaph.letting_go (is_probe boolean NOT NULL);

CREATE OR REPLACE FUNCTION cenotaph_private.await_commit() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  SET CONSTRAINTS cenotaph.let_go DEFERRED;
  INSERT INTO cenotaph.letting_go VALUES (false);
END $$;

-- A row whose parent has gone already may be a seat that is given up, or an orphan that is tidied. To keep its owners
-- would erase the first with them, and to drop them would hide the second from their erasure.
CREATE OR REPLACE FUNCTION cenotaph_private.refuse_orphan(owners text[], attached integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  owner text := (array_remove(cenotaph_private.live(owners), '?'))[1];
BEGIN
  IF owner IS NOT NULL AND NOT cenotaph_private.let_off('CE006', 'owner_changed') THEN
    PERFORM cenotaph_private.audit_owner(owner, 'owner_changed', attached);
    RAISE 'cenotaph: write refused: owner_changed' USING ERRCODE = 'CE006',
      DETAIL = 'The row that this link led to has gone, so nothing says whether its owner gives this row up.',
      HINT = 'Clear the link before you delete what it leads to. Or delete this row, and insert it anew with no link.';
  END IF;
END $$;

-- Whether this transaction may have deleted a row of the table.
CREATE OR REPLACE FUNCTION cenotaph_private.has_written(table_id integer) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_locks l JOIN cenotaph.member m ON m.relation::oid = l.relation
    WHERE id = table_id AND pid = pg_backend_pid() AND mode = 'RowExclusiveLock');
END $$;

-- A transaction's rows form a chain from its setting, since a scan would make serializable ones conflict.
CREATE OR REPLACE FUNCTION cenotaph_private.let_go_later(cleared cenotaph.cleared_link) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  newest tid;
BEGIN
  cleared.earlier := nullif(current_setting('cenotaph.cleared_link', true), '');
  INSERT INTO cenotaph.cleared_link VALUES (cleared.*) RETURNING ctid INTO newest;
  PERFORM set_config('cenotaph.cleared_link', newest::text, true);
  IF cleared.earlier IS NULL THEN
    PERFORM cenotaph_private.await_commit();
  END IF;
END $$;

-- SET CONSTRAINTS ALL IMMEDIATE fires this too. It then also fires at once for a probe, which it does not at the commit.
CREATE OR REPLACE FUNCTION cenotaph_private.let_go_at_commit() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
DECLARE
  probe tid;
  cleared cenotaph.cleared_link;
BEGIN
  DELETE FROM cenotaph.letting_go WHERE ctid = NEW.ctid;
  IF NEW.is_probe THEN
    RETURN NULL;
  END IF;
  INSERT INTO cenotaph.letting_go VALUES (true) RETURNING ctid INTO probe;
  IF NOT EXISTS (SELECT FROM cenotaph.letting_go WHERE ctid = probe) THEN
    PERFORM cenotaph_private.await_commit();
    RETURN NULL;
  END IF;
  cleared.earlier := nullif(current_setting('cenotaph.cleared_link'), '');
  WHILE cleared.earlier IS NOT NULL LOOP
    DELETE FROM cenotaph.cleared_link WHERE ctid = cleared.earlier RETURNING * INTO cleared;
    IF pg_relation_filenode(cleared.part) IS NOT NULL THEN
      EXECUTE format('SELECT cenotaph_rules.%I($1)', 'let_go_' || cleared.link) USING cleared;
    END IF;
  END LOOP;
  RETURN NULL;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'cenotaph.letting_go'::regclass) THEN
    CREATE CONSTRAINT TRIGGER let_go AFTER INSERT ON cenotaph.letting_go DEFERRABLE INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION cenotaph_private.let_go_at_commit();
    ALTER TABLE cenotaph.letting_go ENABLE ALWAYS TRIGGER let_go;
  END IF;
END $$;
