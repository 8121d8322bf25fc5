-- Notes a deleted parent's key and owners, just before the team's own triggers run for that row. A history row that
-- one of them writes under the key then gets those owners.
CREATE OR REPLACE FUNCTION ${function}() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${quote}
BEGIN
  PERFORM set_config('${setting}', jsonb_build_array(jsonb_build_array(${key}), ${old_owners})::text, true);
  RETURN NULL;
END ${quote};
