-- What the first release's attach ran for the tables of Bank, less its comments.
SET LOCAL search_path = pg_catalog, pg_temp;
CREATE SCHEMA cenotaph;
CREATE TABLE cenotaph.state (
  format integer PRIMARY KEY,
  node text,
  agent_pid integer,
  serial bigint NOT NULL DEFAULT 0,
  position bigint NOT NULL DEFAULT 0,
  hash bytea NOT NULL DEFAULT '',
  installed_by xid8,
  progress bytea NOT NULL DEFAULT '',
  purged bytea NOT NULL DEFAULT ''
);
INSERT INTO cenotaph.state (format) VALUES (1);
CREATE TABLE cenotaph.attached (relation regclass PRIMARY KEY, subject name NOT NULL);
CREATE TABLE cenotaph.fence (
  subject text COLLATE "C" NOT NULL,
  generation bigint NOT NULL,
  position bigint PRIMARY KEY,
  erased boolean GENERATED ALWAYS AS (generation % 2 = 0) STORED,
  EXCLUDE USING hash (subject WITH =)
);
CREATE FUNCTION cenotaph.pad() RETURNS void LANGUAGE sql AS $$
  INSERT INTO cenotaph.fence SELECT 'padding ' || n, 1, -n FROM generate_series(0, 1999) n
  ON CONFLICT DO NOTHING;
  ANALYZE (SKIP_LOCKED) cenotaph.fence
$$;
SELECT cenotaph.pad();
CREATE UNLOGGED SEQUENCE cenotaph.lease MINVALUE -9223372036854775808;
CREATE UNLOGGED SEQUENCE cenotaph.installed_by;
CREATE FUNCTION cenotaph.epoch() RETURNS bigint STABLE
RETURN hashtextextended(pg_relation_filepath('cenotaph.lease') COLLATE "C",
  (date_part('epoch', pg_postmaster_start_time()) * 1000000)::bigint) >> 2;
CREATE FUNCTION cenotaph.planned_epoch() RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$
BEGIN
  RETURN cenotaph.epoch();
END $$;
CREATE FUNCTION cenotaph.now_ms() RETURNS bigint
RETURN (date_part('epoch', clock_timestamp()) * 1000)::bigint;
CREATE FUNCTION cenotaph.leased() RETURNS boolean
RETURN ((pg_sequence_last_value('cenotaph.lease') - (cenotaph.planned_epoch() + 1)
  - cenotaph.now_ms()) >> 16 = 0) IS TRUE;
CREATE FUNCTION cenotaph.sweeping() RETURNS boolean STABLE
RETURN (current_setting('cenotaph.sweeping', true) = 'on'
  AND current_setting('is_superuser') = 'on') IS TRUE;
CREATE FUNCTION cenotaph.sees_all() RETURNS boolean
RETURN pg_visible_in_snapshot(
  pg_sequence_last_value('cenotaph.installed_by')::text::xid8, pg_current_snapshot());
CREATE FUNCTION cenotaph.publish() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock('cenotaph.installed_by'::regclass::oid::integer, 0);
  PERFORM setval('cenotaph.installed_by', installed_by::text::bigint) FROM cenotaph.state;
END $$;
CREATE FUNCTION cenotaph.require(least_position bigint) RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT cenotaph.leased() THEN
    PERFORM cenotaph.closed();
  END IF;
  IF (SELECT max(position) FROM cenotaph.fence) < least_position
      AND cenotaph.newest('SELECT max(position) FROM cenotaph.fence')::bigint < least_position THEN
    PERFORM cenotaph.closed();
  END IF;
END $$;
CREATE TABLE cenotaph.backup (
  id text PRIMARY KEY,
  taken_at timestamptz NOT NULL,
  expires_at timestamptz NOT NULL CHECK (expires_at > taken_at),
  swept bytea NOT NULL,
  purged bytea NOT NULL
);
CREATE FUNCTION cenotaph.note_backup(id text, kept_for interval) RETURNS void LANGUAGE sql AS $$
  INSERT INTO cenotaph.backup SELECT id, now(), now() + kept_for, progress, purged FROM cenotaph.state
$$;
CREATE SCHEMA cenotaph_link;
CREATE EXTENSION IF NOT EXISTS dblink SCHEMA cenotaph_link;
CREATE TABLE cenotaph_link.login (role name PRIMARY KEY, password text NOT NULL);
CREATE TABLE cenotaph.refusal (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  boot_id bigint NOT NULL,
  at_ms bigint NOT NULL DEFAULT cenotaph.now_ms(),
  subject text NOT NULL,
  reason text NOT NULL,
  expected bigint NOT NULL,
  observed bigint NOT NULL
);
CREATE FUNCTION cenotaph.renew_link() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  role_name name := 'cenotaph_' || (SELECT oid FROM pg_database WHERE datname = current_database());
  password text := coalesce((SELECT l.password FROM cenotaph_link.login l WHERE l.role = role_name),
    gen_random_uuid()::text);
BEGIN
  IF to_regrole(role_name) IS NULL THEN
    EXECUTE format('CREATE ROLE %I LOGIN', role_name);
  END IF;
  EXECUTE format('ALTER ROLE %I PASSWORD %L', role_name, password);
  EXECUTE format('ALTER ROLE %I SET idle_session_timeout = 1000', role_name);
  EXECUTE format('ALTER ROLE %I SET statement_timeout = 5000', role_name);
  EXECUTE format('ALTER ROLE %I SET synchronous_commit = on', role_name);
  EXECUTE format('ALTER ROLE %I SET default_transaction_read_only = off', role_name);
  EXECUTE format('ALTER ROLE %I SET default_transaction_isolation = ''read committed''', role_name);
  IF NOT has_database_privilege(role_name, current_database(), 'CONNECT') THEN
    EXECUTE format('GRANT CONNECT ON DATABASE %I TO %I', current_database(), role_name);
  END IF;
  DELETE FROM cenotaph_link.login;
  INSERT INTO cenotaph_link.login VALUES (role_name, password);
END $$;
CREATE FUNCTION cenotaph_link.ask(query text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  home text := (SELECT extnamespace::regnamespace FROM pg_extension WHERE extname = 'dblink');
  linked boolean;
  answer text;
BEGIN
  EXECUTE format('SELECT ''cenotaph'' = ANY (%s.dblink_get_connections())', home) INTO linked;
  IF linked THEN
    BEGIN
      EXECUTE format('SELECT * FROM %s.dblink($1, $2) AS one (answer text)', home)
        INTO answer USING 'cenotaph'::text, query;
      RETURN answer;
    EXCEPTION WHEN OTHERS THEN
      EXECUTE format('SELECT %s.dblink_disconnect($1)', home) USING 'cenotaph'::text;
    END;
  END IF;
  EXECUTE format('SELECT %s.dblink_connect($1, $2)', home) USING 'cenotaph'::text, (
    SELECT format('host=127.0.0.1 port=%s dbname=''%s'' user=%s password=%s connect_timeout=5',
      current_setting('port'), regexp_replace(current_database(), E'([\\\\''])', E'\\\\\\1', 'g'),
      role, password)
    FROM cenotaph_link.login);
  EXECUTE format('SELECT * FROM %s.dblink($1, $2) AS one (answer text)', home)
    INTO answer USING 'cenotaph'::text, query;
  RETURN answer;
END $$;
CREATE FUNCTION cenotaph.closed() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'cenotaph: this database cannot verify its fences, so it is closed'
    USING ERRCODE = 'CE002', HINT = 'Retrying is safe. It opens once its agent has caught up.';
END $$;
CREATE FUNCTION cenotaph.newest(query text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  answer text;
BEGIN
  IF cenotaph.sees_all() THEN
    EXECUTE query INTO answer;
    RETURN answer;
  END IF;
  BEGIN
    RETURN cenotaph_link.ask(query);
  EXCEPTION WHEN OTHERS THEN
    RAISE 'cenotaph: this snapshot is older than the fences, and they cannot be read: %', SQLERRM
      USING ERRCODE = 'serialization_failure';
  END;
END $$;
CREATE FUNCTION cenotaph.generation(subject text) RETURNS bigint
SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN coalesce(cenotaph.newest(
  format('SELECT generation FROM cenotaph.fence WHERE subject = %L', subject))::bigint, 1);
CREATE FUNCTION cenotaph.fenced_after(seen bigint) RETURNS jsonb
SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN cenotaph.newest(format(
  'SELECT CASE WHEN count(*) <= 100000 THEN coalesce(jsonb_object_agg(subject, true), ''{}'') END
   FROM (SELECT subject FROM cenotaph.fence WHERE position > %s LIMIT 100001) f', seen))::jsonb;
CREATE FUNCTION cenotaph.unseen() RETURNS jsonb STABLE LANGUAGE plpgsql AS $$
BEGIN
  IF cenotaph.leased() AND cenotaph.sees_all() THEN
    RETURN '{}'::jsonb;
  ELSIF cenotaph.leased() THEN
    RETURN cenotaph.fenced_after((SELECT max(position) FROM cenotaph.fence));
  END IF;
  RETURN NULL;
END $$;
CREATE FUNCTION cenotaph.shows(subject text, observed bigint) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF NOT (cenotaph.leased() OR cenotaph.sweeping()) THEN
    PERFORM cenotaph.closed();
  END IF;
  RETURN subject IS NULL OR (observed % 2 = 1 AND observed = cenotaph.generation(subject));
END $$;
CREATE FUNCTION cenotaph.record(subject text, reason text, expected bigint, observed bigint)
RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  boot bigint := (SELECT cenotaph.epoch() + xmin::text::bigint FROM cenotaph_link.login
    WHERE role = session_user);
  event bigint;
BEGIN
  IF boot IS NULL THEN
    RAISE insufficient_privilege;
  ELSIF (SELECT max(id) - min(id) FROM cenotaph.refusal) >= 1000000 THEN
    RAISE 'too many refusals wait for the agent';
  END IF;
  INSERT INTO cenotaph.refusal (boot_id, subject, reason, expected, observed)
  VALUES (boot, subject, reason, expected, observed) RETURNING id INTO event;
  RETURN event;
END $$;
CREATE FUNCTION cenotaph.taken(event bigint) RETURNS boolean LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  attended boolean := EXISTS (SELECT FROM cenotaph.state, pg_stat_get_activity(coalesce(agent_pid, 0)));
BEGIN
  FOR attempt IN 1..1000 LOOP
    IF NOT EXISTS (SELECT FROM cenotaph.refusal WHERE id = event) THEN
      RETURN true;
    END IF;
    EXIT WHEN NOT attended
      OR (SELECT at_ms FROM cenotaph.refusal ORDER BY id LIMIT 1) < cenotaph.now_ms() - 3000;
    PERFORM pg_sleep(0.003);
  END LOOP;
  RETURN false;
END $$;
CREATE FUNCTION cenotaph.admit(subject text, observed bigint) RETURNS boolean LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  expected bigint;
  reason text;
  event text;
BEGIN
  IF subject IS NULL THEN
    RETURN true;
  ELSIF cenotaph.leased() OR cenotaph.sweeping() THEN
    expected := cenotaph.generation(subject);
    reason := CASE WHEN expected % 2 = 0 THEN 'erased'
      WHEN coalesce(observed, 0) < 1 THEN 'missing_generation'
      WHEN observed < expected THEN 'stale_generation'
      WHEN observed > expected THEN 'future_generation' END;
  ELSE
    expected := coalesce(
      (SELECT generation FROM cenotaph.fence f WHERE f.subject = admit.subject COLLATE "C"), 1);
    reason := 'unverified';
  END IF;
  IF reason IS NULL OR cenotaph.sweeping() THEN
    RETURN reason IS NULL;
  END IF;
  BEGIN
    event := cenotaph_link.ask(format('SELECT cenotaph.record(%L, %L, %s, %s)',
      left(subject, 129), reason, expected, greatest(observed, 0)));
    IF NOT cenotaph_link.ask(format('SELECT cenotaph.taken(%s)', event))::boolean THEN
      RAISE 'the agent is down or behind';
    END IF;
  EXCEPTION WHEN OTHERS THEN
    RAISE 'cenotaph: nothing was written (%), and the refusal is not on record: %',
      CASE reason WHEN 'unverified' THEN 'the database is closed' ELSE reason END, SQLERRM
      USING ERRCODE = 'CE003', HINT = 'Retrying is safe. See "cenotaph postgres doctor".';
  END;
  IF reason = 'unverified' THEN
    PERFORM cenotaph.closed();
  END IF;
  RAISE 'cenotaph: write refused: %', reason USING ERRCODE = 'CE001',
    DETAIL = format('The subject is at generation %s, and the write carries %s.', expected, observed),
    HINT = 'Drop this write. Do not retry it with a newer generation.';
END $$;
CREATE VIEW cenotaph.member AS
WITH RECURSIVE tree (root, relation, subject) AS (
  SELECT relation, relation, subject FROM cenotaph.attached
  UNION
  SELECT root, inhrelid::regclass, subject FROM tree JOIN pg_inherits ON inhparent = relation)
SELECT * FROM tree;
CREATE FUNCTION cenotaph.guard(relation regclass, subject name) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  was pg_class := (SELECT c FROM pg_class c WHERE oid = relation);
  judge text := 'cenotaph.judge_' || md5(subject);
  arguments text := '%1$s.%2$I::text, %1$s.cenotaph_generation';
  live text := 'coalesce((SELECT NOT " f".erased AND " f".generation = %1$s.cenotaph_generation
    FROM cenotaph.fence " f" WHERE " f".subject = %1$s.%2$I::text COLLATE "C"),
    %1$s.cenotaph_generation = 1)';
  seen text := '((SELECT cenotaph.unseen()) ? %1$s.%2$I::text) IS FALSE';
BEGIN
  EXECUTE format('CREATE POLICY cenotaph_fence ON %1$s AS RESTRICTIVE
    USING (CASE WHEN ' || seen || ' THEN ' || live || ' ELSE cenotaph.shows(' || arguments || ') END)
    WITH CHECK (CASE WHEN ' || seen || ' AND ' || live || ' THEN true
      ELSE cenotaph.admit(' || arguments || ') END)', relation, subject);
  IF NOT was.relrowsecurity THEN
    EXECUTE format('CREATE POLICY cenotaph_anyone ON %s USING (true)', relation);
  ELSIF NOT was.relforcerowsecurity THEN
    EXECUTE format('CREATE POLICY cenotaph_owner ON %s TO %s USING (true)',
      relation, was.relowner::regrole);
  END IF;
  EXECUTE format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY', relation);
  IF NOT was.relispartition THEN
    IF to_regproc(judge) IS NULL THEN
      EXECUTE format('CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS %L', judge, format(
        'BEGIN
          IF cenotaph.leased() AND cenotaph.sees_all() THEN
            IF ' || live || ' THEN RETURN NEW; END IF;
          END IF;
          RETURN CASE WHEN cenotaph.admit(' || arguments || ')
            OR (' || arguments || ') = (OLD.%2$I::text, OLD.cenotaph_generation) THEN NEW END;
        END', 'NEW', subject));
    END IF;
    EXECUTE format('CREATE TRIGGER zzz_cenotaph BEFORE INSERT OR UPDATE ON %1$s FOR EACH ROW
      WHEN (NOT row_security_active(%1$L::regclass)) EXECUTE FUNCTION %2$s()', relation, judge);
    EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER zzz_cenotaph', relation);
  END IF;
END $$;
CREATE FUNCTION cenotaph.unguard(relation regclass) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET client_min_messages = warning
SET cenotaph.changing = on AS $$
DECLARE
  ours name[] := ARRAY(SELECT polname FROM pg_policy WHERE polrelid = relation
    AND polname IN ('cenotaph_fence', 'cenotaph_anyone', 'cenotaph_owner'));
  policy name;
BEGIN
  FOREACH policy IN ARRAY ours LOOP
    EXECUTE format('DROP POLICY %I ON %s', policy, relation);
  END LOOP;
  IF 'cenotaph_anyone' = ANY (ours) THEN
    EXECUTE format('ALTER TABLE %s DISABLE ROW LEVEL SECURITY, NO FORCE ROW LEVEL SECURITY', relation);
  ELSIF 'cenotaph_owner' = ANY (ours) THEN
    EXECUTE format('ALTER TABLE %s NO FORCE ROW LEVEL SECURITY', relation);
  END IF;
  IF NOT (SELECT relispartition FROM pg_class WHERE oid = relation) THEN
    EXECUTE format('DROP TRIGGER IF EXISTS zzz_cenotaph ON %s', relation);
  END IF;
END $$;
CREATE FUNCTION cenotaph.attach(root regclass, subject name) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET client_min_messages = warning
SET cenotaph.changing = on AS $$
DECLARE
  member regclass;
BEGIN
  EXECUTE format(
    'ALTER TABLE %s ADD COLUMN IF NOT EXISTS cenotaph_generation bigint NOT NULL DEFAULT 1', root);
  INSERT INTO cenotaph.attached VALUES (root, subject)
    ON CONFLICT (relation) DO UPDATE SET subject = excluded.subject;
  FOR member IN SELECT relation FROM cenotaph.member m WHERE m.root = attach.root LOOP
    PERFORM cenotaph.unguard(member);
    PERFORM cenotaph.guard(member, subject);
  END LOOP;
END $$;
CREATE FUNCTION cenotaph.guard_new_members() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  member record;
BEGIN
  IF current_setting('cenotaph.changing', true) IS DISTINCT FROM 'on' THEN
    PERFORM set_config('cenotaph.changing', 'on', true);
    FOR member IN SELECT * FROM cenotaph.member WHERE relation <> root AND NOT EXISTS (
        SELECT FROM pg_policy WHERE polrelid = relation AND polname = 'cenotaph_fence') LOOP
      EXECUTE format('LOCK ONLY %s IN ROW EXCLUSIVE MODE', member.root);
      PERFORM cenotaph.guard(member.relation, member.subject);
    END LOOP;
    PERFORM set_config('cenotaph.changing', '', true);
  END IF;
END $$;
CREATE EVENT TRIGGER cenotaph ON ddl_command_end
WHEN TAG IN ('CREATE TABLE', 'ALTER TABLE', 'CREATE SCHEMA')
EXECUTE FUNCTION cenotaph.guard_new_members();
ALTER EVENT TRIGGER cenotaph ENABLE ALWAYS;
DO $$
DECLARE
  grantee text;
BEGIN
  FOR grantee IN SELECT 'PUBLIC' UNION SELECT a.grantee::regrole::text
      FROM pg_default_acl, aclexplode(defaclacl) a WHERE a.grantee NOT IN (0, defaclrole)
        AND defaclrole = (SELECT oid FROM pg_roles WHERE rolname = current_user) LOOP
    EXECUTE format('REVOKE ALL ON SCHEMA cenotaph, cenotaph_link FROM %1$s;
      REVOKE ALL ON ALL TABLES IN SCHEMA cenotaph, cenotaph_link FROM %1$s;
      REVOKE ALL ON ALL SEQUENCES IN SCHEMA cenotaph FROM %1$s', grantee);
  END LOOP;
END $$;
GRANT USAGE ON SCHEMA cenotaph TO PUBLIC;
GRANT SELECT ON cenotaph.fence, cenotaph.lease, cenotaph.installed_by TO PUBLIC;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA cenotaph TO PUBLIC;
REVOKE ALL ON FUNCTION cenotaph.newest FROM PUBLIC;
SELECT cenotaph.attach('public.accounts', 'customer');
SELECT cenotaph.attach('public.payments', 'customer');
SELECT cenotaph.attach('public.notes', 'customer');
SELECT cenotaph.renew_link();
