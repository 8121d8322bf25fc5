-- Judging writes and reads. A refusal must outlast its transaction's rollback, and an old snapshot
-- must meet new fences, so both go through a second, short-lived connection to this database.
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

-- Dumps hold no roles, so the agent calls this at each start. The role has no privileges. Its
-- password stays, because a transaction with an older snapshot would still use the old one.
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

-- Only the link may call this. It stops at a million events that the agent has not taken.
CREATE FUNCTION cenotaph.record(subject text, reason text, expected bigint, observed bigint)
RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- A restore rewinds the ids. It also starts the server, or else writes this row, anew.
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

-- Waits until the agent has an event on its own disk, where no restore of this database can take
-- it. It gives up if the agent is gone, or has left any event waiting for 3 s.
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

-- The whole rule for a write. It returns true, or records the refusal and raises it. Only for a
-- write that a sweep has set off does it return false.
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
