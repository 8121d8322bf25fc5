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
