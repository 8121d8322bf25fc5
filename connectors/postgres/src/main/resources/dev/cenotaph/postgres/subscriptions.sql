-- A subscription copies its tables side by side, so a joined row can come before its owner's.

-- Whether any of these tables has yet to catch up with the rest of its subscription.
CREATE OR REPLACE FUNCTION cenotaph_private.copying(attached integer[]) RETURNS boolean STABLE LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r') THEN
    RETURN false;
  END IF;
  RETURN EXISTS (SELECT FROM pg_subscription_rel JOIN cenotaph.member ON relation = srrelid
    WHERE id = ANY (attached) AND srsubstate <> 'r');
END $$;

-- A sweep waits for the subscriptions (CatchUp.java), so one that fails for want of a sweep must say
-- whose. This holds that fence's position, because a sequence outlasts the error.
CREATE UNLOGGED SEQUENCE IF NOT EXISTS cenotaph.stalled_by;

-- The subscription tries again and again, and so comes to name each of the subjects.
CREATE OR REPLACE FUNCTION cenotaph_private.stall(subjects text[]) RETURNS bigint
RETURN (SELECT setval('cenotaph.stalled_by', position) FROM (
  SELECT position FROM cenotaph.fence WHERE subject = ANY (subjects) ORDER BY random() LIMIT 1) f);
