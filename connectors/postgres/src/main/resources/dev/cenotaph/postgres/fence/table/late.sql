-- Refuses a row whose key leads nowhere because a sweep has taken what it led to. It must run before the foreign key's
-- own check, which would leave no audit event: at the end of the statement if that does, and again at the commit.
CREATE OR REPLACE FUNCTION ${late}() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${quote}
#variable_conflict use_variable
BEGIN
  IF cenotaph_private.replicating() THEN
    RETURN NULL;
  ELSIF TG_ARGV[0] = 'statement' THEN
    PERFORM cenotaph_private.admit_declared(), set_config('cenotaph.pending', 'on', true);
  ELSIF cenotaph_private.steps_aside(${id}, TG_RELID) THEN
    RETURN NULL;
  END IF;
  ${checks}
  RETURN NULL;
END ${quote};
