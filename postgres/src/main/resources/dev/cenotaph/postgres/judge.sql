-- Judging writes and reads. A refusal must outlast its transaction's rollback, and an old snapshot
-- must meet new fences, so both go through a second, short-lived connection to this database.
CREATE SCHEMA cenotaph_link;
CREATE EXTENSION IF NOT EXISTS dblink SCHEMA cenotaph_link;
CREATE TABLE cenotaph_link.login (role name NOT NULL, password text NOT NULL);

CREATE TABLE cenotaph.refusal (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  epoch bigint NOT NULL DEFAULT cenotaph.epoch(),
  at_ms bigint NOT NULL DEFAULT cenotaph.now_ms(),
  subject text NOT NULL,
  reason text NOT NULL,
  expected bigint NOT NULL,
  observed bigint NOT NULL
);

-- Dumps hold no roles, so the agent calls this at each start. The role has no privileges.
CREATE FUNCTION cenotaph.renew_link() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  role name := 'cenotaph_' || (SELECT oid FROM pg_database WHERE datname = current_database());
  password text := gen_random_uuid();
BEGIN
  IF to_regrole(role) IS NULL THEN
    EXECUTE format('CREATE ROLE %I LOGIN', role);
  END IF;
  EXECUTE format('ALTER ROLE %I PASSWORD %L', role, password);
  EXECUTE format('ALTER ROLE %I SET idle_session_timeout = 1000', role);
  EXECUTE format('ALTER ROLE %I SET statement_timeout = 5000', role);
  EXECUTE format('ALTER ROLE %I SET synchronous_commit = on', role);
  EXECUTE format('ALTER ROLE %I SET default_transaction_read_only = off', role);
  EXECUTE format('ALTER ROLE %I SET default_transaction_isolation = ''read committed''', role);
  IF NOT has_database_privilege(role, current_database(), 'CONNECT') THEN
    EXECUTE format('GRANT CONNECT ON DATABASE %I TO %I', current_database(), role);
  END IF;
  DELETE FROM cenotaph_link.login;
  INSERT INTO cenotaph_link.login VALUES (role, password);
END $$;

-- Runs a query of one value outside the caller's transaction. The server closes the link once it
-- has been idle for a second, so the first attempt may find it gone.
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

-- Answers a query about the fences by the newest of them, whatever the caller's snapshot.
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
REVOKE ALL ON FUNCTION cenotaph.newest FROM PUBLIC;

CREATE FUNCTION cenotaph.generation(subject text) RETURNS bigint
SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN coalesce(cenotaph.newest(
  format('SELECT generation FROM cenotaph.fence WHERE subject = %L', subject))::bigint, 1);

-- The subjects fenced after a position, as keys. Null if they are too many to be worth listing.
CREATE FUNCTION cenotaph.fenced_after(seen bigint) RETURNS jsonb
SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN cenotaph.newest(format(
  'SELECT CASE WHEN count(*) <= 100000 THEN coalesce(jsonb_object_agg(subject, true), ''{}'') END
   FROM (SELECT subject FROM cenotaph.fence WHERE position > %s LIMIT 100001) f', seen))::jsonb;

-- Asked once for each statement: the subjects whose fences its snapshot cannot see. Null sends
-- every row to admit() or shows().
CREATE FUNCTION cenotaph.unseen() RETURNS jsonb STABLE LANGUAGE plpgsql AS $$
BEGIN
  RETURN CASE WHEN NOT cenotaph.leased() THEN NULL WHEN cenotaph.sees_all() THEN '{}'::jsonb
    ELSE cenotaph.fenced_since_snapshot() END;
END $$;

CREATE FUNCTION cenotaph.fenced_since_snapshot() RETURNS jsonb STABLE LANGUAGE plpgsql AS $$
BEGIN
  RETURN cenotaph.fenced_after((SELECT max(position) FROM cenotaph.fence));
END $$;

CREATE FUNCTION cenotaph.shows(subject text, observed bigint) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF NOT cenotaph.leased() THEN
    PERFORM cenotaph.closed();
  END IF;
  RETURN subject IS NULL OR (observed % 2 = 1 AND observed = cenotaph.generation(subject));
END $$;

-- Only the link may call this. It stops at a million events that the agent has not taken.
CREATE FUNCTION cenotaph.record(subject text, reason text, expected bigint, observed bigint)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF session_user IS DISTINCT FROM (SELECT role FROM cenotaph_link.login) THEN
    RAISE insufficient_privilege;
  ELSIF (SELECT max(id) - min(id) FROM cenotaph.refusal) >= 1000000 THEN
    RAISE 'too many refusals wait for the agent';
  END IF;
  INSERT INTO cenotaph.refusal (subject, reason, expected, observed)
  VALUES (subject, reason, expected, observed);
END $$;

-- The whole rule for a write. It returns true, or records the refusal and raises it.
CREATE FUNCTION cenotaph.admit(subject text, observed bigint) RETURNS boolean LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  expected bigint;
  reason text;
BEGIN
  IF subject IS NULL THEN
    RETURN true;
  ELSIF cenotaph.leased() THEN
    expected := cenotaph.generation(subject);
    reason := CASE WHEN expected % 2 = 0 THEN 'erased'
      WHEN coalesce(observed, 0) < 1 THEN 'missing_generation'
      WHEN observed < expected THEN 'stale_generation'
      WHEN observed > expected THEN 'future_generation' END;
  ELSE
    expected := coalesce((SELECT generation FROM cenotaph.fence f WHERE f.subject = admit.subject), 1);
    reason := 'unverified';
  END IF;
  IF reason IS NULL THEN
    RETURN true;
  END IF;
  BEGIN
    PERFORM cenotaph_link.ask(format('SELECT cenotaph.record(%L, %L, %s, %s)',
      left(subject, 129), reason, expected, greatest(observed, 0)));
  EXCEPTION WHEN OTHERS THEN
    RAISE 'cenotaph: nothing was written, and the refusal could not be recorded: %', SQLERRM
      USING ERRCODE = 'CE003', HINT = 'Retrying is safe. See "cenotaph postgres doctor".';
  END;
  IF reason = 'unverified' THEN
    PERFORM cenotaph.closed();
  END IF;
  RAISE 'cenotaph: write refused: %', reason USING ERRCODE = 'CE001',
    DETAIL = format('The subject is at generation %s, and the write carries %s.', expected, observed),
    HINT = 'Drop this write. Do not retry it with a newer generation.';
END $$;
