-- One try at locking some tables and their partitions. Apps queue behind a lock that is waiting, so all
-- the waits together end within 400 ms. That is also before the server looks for a deadlock on an app's behalf.
DECLARE
  tables regclass[] := ARRAY(WITH RECURSIVE tree (relation, place) AS (
      SELECT to_regclass(name)::oid, place FROM unnest(${names}) WITH ORDINALITY given (name, place)
      UNION SELECT inhrelid, place FROM tree JOIN pg_inherits ON inhparent = relation)
    SELECT oid FROM pg_class JOIN tree ON relation = oid WHERE relkind IN ('r', 'p') ORDER BY place, relispartition, oid);
  looks_after interval := current_setting('deadlock_timeout');
  next regclass;
  deadline timestamptz;
BEGIN
  -- This mode stops no read or write, so it can wait for as long as the server takes to cancel an autovacuum.
  PERFORM set_config('lock_timeout', ceil(extract(epoch FROM looks_after) * 1000 + 1000)::text, true);
  FOREACH next IN ARRAY tables LOOP
    EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', next);
  END LOOP;
  deadline := clock_timestamp() + least('400 ms', looks_after * 0.4);
  FOREACH next IN ARRAY tables LOOP
    PERFORM set_config('lock_timeout', greatest(1, least(CASE WHEN next <> tables[1] THEN ${later_wait_ms} END,
      ceil(extract(epoch FROM deadline - clock_timestamp()) * 1000)))::text, true);
    EXECUTE format('LOCK ONLY %s', next);
  END LOOP;
  PERFORM set_config('lock_timeout', '100', true);
EXCEPTION WHEN lock_not_available THEN
  RAISE lock_not_available USING MESSAGE = 'cenotaph: a table is in use', TABLE = next::text;
END
