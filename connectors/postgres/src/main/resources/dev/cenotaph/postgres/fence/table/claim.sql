-- Follows a referrer that comes, goes, or changes its key or its owners. Under a deferred foreign key, another
-- transaction may commit the row after its referrer was written. So a claim that finds none is made again at the commit.
CREATE OR REPLACE FUNCTION ${function}() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${quote}
#variable_conflict use_variable
DECLARE
  again boolean := TG_NARGS > 0;
  referrer record;
  gained text[];
  marked boolean;
  voice text[];
BEGIN
  IF (cenotaph.sweeping() AND TG_OP <> 'INSERT') OR cenotaph_private.replicating() OR cenotaph_private.was_dropped(${id}, ${name}) THEN
    RETURN NULL;
  END IF;
  FOR side IN (again OR TG_OP = 'INSERT')::integer .. (TG_OP <> 'DELETE')::integer LOOP
    IF side = 0 THEN
      -- A referrer that only changes its owners leaves no row, and must be judged as one that comes.
      CONTINUE WHEN TG_OP = 'UPDATE' AND ${same_key};
      referrer := OLD;
      gained := '{}';
    ELSE
      referrer := NEW;
      gained := ${new_owners};
    END IF;
    IF again THEN
      CONTINUE WHEN EXISTS (SELECT FROM ${table} t WHERE ${referred} AND (t.${stamp} @> gained OR '?' = ANY (t.${stamp} || gained)));
    END IF;
    -- The lock comes first, so that the next statement sees the referrers of whoever held it.
    SELECT ${anonymized} INTO marked FROM ${table} t WHERE ${referred} FOR NO KEY UPDATE;
    CONTINUE WHEN NOT FOUND;
    IF marked THEN
      -- A pending referrer claims again once it has its owners.
      CONTINUE WHEN gained <@ '{?}' OR NOT cenotaph_private.refuse_anonymized(${id}, cenotaph_private.swept_owner(${id}, 'key', ${digest}));
    END IF;
    -- It writes even an equal stamp, so that a claim from an older snapshot fails.
    voice := cenotaph_private.hush(to_regclass(${name}));
    UPDATE ${table} t SET ${stamp} = cenotaph_private.reclaim(t.${stamp}, ${by_any_referrer}, ${look_up}, gained, ${id}) WHERE ${referred};
    PERFORM cenotaph_private.speak(voice);
  END LOOP;
  RETURN NULL;
END ${quote};

-- Whether that is needed. While a trigger waits for the commit, its table cannot be altered.
CREATE OR REPLACE FUNCTION ${function}_misses(${key_types}) RETURNS boolean STRICT LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${quote}
BEGIN
  IF cenotaph_private.was_dropped(${id}, ${name}) THEN
    RETURN false;
  END IF;
  RETURN NOT EXISTS (SELECT FROM ${table} t, (SELECT ${key}) referrer WHERE ${referred});
END ${quote};
