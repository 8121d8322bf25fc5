-- Gives the table's pending rows their owners, or refuses the transaction. The tables that it joins come first.
CREATE OR REPLACE FUNCTION ${settle_rows}() RETURNS void LANGUAGE plpgsql AS ${quote}
#variable_conflict use_variable
DECLARE
  voice text[];
BEGIN
  ${settle_targets}
  ${settle_links}
  PERFORM set_config('${setting}', 'on', true);
END ${quote};

CREATE OR REPLACE FUNCTION ${settle}() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS ${quote}
BEGIN
  IF current_setting('${setting}', true) IS DISTINCT FROM 'on' AND NOT cenotaph_private.replicating() THEN
    PERFORM ${settle_rows}();
  END IF;
  RETURN NULL;
END ${quote};
