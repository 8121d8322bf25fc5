-- Whose a key was, once a sweep has taken its row away. A late write under that key is refused in their name.
-- See SweptKeys.java for the kinds.
CREATE TABLE IF NOT EXISTS cenotaph.swept_key (
  attached integer,
  kind text COLLATE "C",
  digest bytea,
  owner text COLLATE "C" NOT NULL,
  PRIMARY KEY (attached, kind, digest)
);

DO $$
BEGIN
  IF NOT (SELECT relrowsecurity FROM pg_class WHERE oid = 'cenotaph.swept_key'::regclass) THEN
    ALTER TABLE cenotaph.swept_key ENABLE ROW LEVEL SECURITY;
  END IF;
END $$;

-- A key may be an e-mail address, so only this is stored. It is the same under any session's settings.
CREATE OR REPLACE FUNCTION cenotaph_private.digest(key anyelement) RETURNS bytea STABLE LANGUAGE plpgsql
SET timezone = 'UTC' SET datestyle = 'ISO' SET bytea_output = 'hex' AS $$
BEGIN
  RETURN pg_catalog.substr(pg_catalog.sha256(pg_catalog.convert_to(key::pg_catalog.text, pg_catalog.getdatabaseencoding())), 1, 16);
END $$;

-- The SQL for the digest of the primary key of the row t, or null. With no such key, a cleared row is known by the
-- columns that no sweep changes. That only gives a name to a write which is refused anyway.
CREATE OR REPLACE FUNCTION cenotaph_private.row_digest_sql(table_id integer, kind text, part oid) RETURNS text STABLE
LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT 'cenotaph_private.digest(ROW(' || string_agg('t.' || quote_ident(attname), ', '
      ORDER BY array_position(conkey, attnum), attname) || '))'
    FROM pg_attribute LEFT JOIN pg_constraint ON conrelid = attrelid AND contype = 'p'
    WHERE attrelid = part AND attnum > 0 AND NOT attisdropped AND coalesce(attnum = ANY (conkey), kind = 'cleared'
      AND attgenerated = '' AND attname NOT IN (SELECT unnest(columns) FROM cenotaph.attached WHERE id = table_id)));
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.row_digest(table_id integer, kind text, part oid, fields anyelement, OUT digest bytea)
LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('SELECT %s FROM (SELECT ($1).*) t', coalesce(cenotaph_private.row_digest_sql(table_id, kind, part), 'NULL'))
    INTO digest USING fields;
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.any_swept(table_id integer, of_kind text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM (SELECT FROM cenotaph.swept_key WHERE attached = table_id AND kind = of_kind ORDER BY digest LIMIT 1) first);
END $$;

-- A snapshot may be older than the sweep, so one that finds nothing asks again by what is committed now.
CREATE OR REPLACE FUNCTION cenotaph_private.swept_owner(attached integer, kind text, digest bytea) RETURNS text
STRICT LANGUAGE plpgsql AS $$
DECLARE
  about jsonb := jsonb_build_array(attached, kind, encode(digest, 'hex'));
  owner text := cenotaph_private.answer('swept key', about);
BEGIN
  IF owner IS NULL AND current_setting('transaction_isolation') NOT LIKE 'read %committed' AND NOT cenotaph_private.attaching() THEN
    RETURN cenotaph_private.ask_anew('swept key', about);
  END IF;
  RETURN owner;
END $$;

-- Refuses a write under a key that was this owner's, if there is one. A writer who has carried the subject's new
-- generation is not late.
CREATE OR REPLACE FUNCTION cenotaph_private.refuse_late(owner text) RETURNS void STRICT LANGUAGE plpgsql AS $$
BEGIN
  PERFORM cenotaph_private.admit(cenotaph_private.subject_of(owner),
    coalesce(cenotaph_private.carried(cenotaph_private.subject_of(owner)), cenotaph_private.generation_of(owner)));
END $$;

-- Whether a foreign key of these columns is checked at the end of each statement.
CREATE OR REPLACE FUNCTION cenotaph_private.is_checked_at_once(part oid, columns name[]) RETURNS boolean STABLE
LANGUAGE plpgsql AS $$
BEGIN
  RETURN current_setting('session_replication_role') <> 'replica' AND EXISTS (
    SELECT FROM pg_constraint WHERE conrelid = part AND contype = 'f' AND NOT condeferred
      AND columns <@ ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = part AND attnum = ANY (conkey)));
END $$;

-- Keeps track of a cleared row that gets another primary key.
CREATE OR REPLACE FUNCTION cenotaph_private.follow_cleared(table_id integer, was bytea, now bytea) RETURNS void
STRICT LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO cenotaph.swept_key SELECT attached, kind, now, owner FROM cenotaph.swept_key
  WHERE was <> now AND (attached, kind, digest) = (table_id, 'cleared', was)
  ON CONFLICT (attached, kind, digest) DO UPDATE SET owner = excluded.owner;
END $$;
