-- An attach changes Cenotaph's own tables and views, which an app's statement uses after it has locked its
-- own, and through a second connection that hides a deadlock from the server. So the apps' tables are
-- locked first. Apps take those in any order, so a lock that does not come soon lets go of the others, and
-- is the first in the next try. The server looks for a deadlock once in each wait, after deadlock_timeout,
-- and ends the one who looked. So with any table held, this stops waiting before another's time comes.
DECLARE
  tables regclass[] := ARRAY(WITH RECURSIVE tree (relation) AS (
      SELECT to_regclass(name)::oid FROM unnest(:names) name
      UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = relation)
    SELECT oid FROM pg_class WHERE oid IN (TABLE tree) AND relkind IN ('r', 'p') ORDER BY relispartition, oid);
  next regclass;
  looks_after interval := current_setting('deadlock_timeout');
  -- On a busy machine, either side may be late.
  margin interval := looks_after * 0.3;
  deadline timestamptz := clock_timestamp() + '20 s';
  insists_from timestamptz := clock_timestamp() + '12 s';
  patience interval;
  this_database oid := (SELECT oid FROM pg_database WHERE datname = current_database());
  -- The transactions that had the first table when the last try gave up on it.
  holders text[];
  lasting boolean;
BEGIN
  FOR try IN 0..1000 LOOP
    BEGIN
      FOREACH next IN ARRAY tables LOOP
        BEGIN
          EXECUTE format('LOCK ONLY %s NOWAIT', next);
        EXCEPTION WHEN lock_not_available THEN
          IF next = tables[1] THEN
            -- A holder's second connection may queue behind this, so a short wait comes first.
            lasting := EXISTS (SELECT FROM pg_locks WHERE relation = next AND virtualtransaction = ANY (holders));
            patience := CASE WHEN lasting THEN '2s' ELSE '400 ms' END;
          ELSE
            WITH locks AS (TABLE pg_locks)
            SELECT least('50 ms'::interval * 2 ^ (try % 6), looks_after - margin, min(CASE
              -- That one will not let go before this does.
              WHEN held.relation = next AND pg_backend_pid() = ANY (pg_blocking_pids(pid)) THEN '0'
              WHEN waits.waitstart + looks_after + margin > clock_timestamp()
                THEN waits.waitstart + looks_after - margin - clock_timestamp() END))
            INTO patience FROM locks waits JOIN locks held USING (pid)
            WHERE NOT waits.granted AND held.granted AND held.database = this_database;
            IF clock_timestamp() > insists_from THEN
              -- Short waits have not outlasted the readers. One that goes on to a held table may now meet a deadlock.
              patience := '2s';
            ELSIF patience < '1 ms' THEN
              RAISE;
            END IF;
          END IF;
          PERFORM set_config('lock_timeout', ceil(extract(epoch FROM patience) * 1000)::text, true);
          EXECUTE format('LOCK ONLY %s', next);
        END;
      END LOOP;
      PERFORM set_config('lock_timeout', '2s', true);
      RETURN;
    EXCEPTION WHEN lock_not_available THEN
      IF (next = tables[1] AND lasting) OR try = 1000 OR clock_timestamp() > deadline THEN
        RAISE lock_not_available USING MESSAGE = format(
          'cenotaph: lock timeout on %s, which other transactions keep in use. Nothing has changed; try again', next);
      ELSIF next = tables[1] THEN
        holders := ARRAY(SELECT virtualtransaction FROM pg_locks
          WHERE (database, relation) = (this_database, next) AND granted AND pid IS DISTINCT FROM pg_backend_pid());
        PERFORM pg_sleep(0.1);
      END IF;
      tables := next || array_remove(tables, next);
    END;
  END LOOP;
END
