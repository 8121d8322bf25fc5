-- The upgrade from format 4 gives some tables the column cenotaph_moved. A partition that was detached or archived then
-- gets it just before the statement that attaches it, which may be pg_restore's. The server does not yet say which table
-- that is, so it is one that the text names and that has exactly a parent's other columns.
CREATE OR REPLACE FUNCTION cenotaph_private.fit_older_partitions(statements text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  older regclass;
BEGIN
  IF statements ~* 'attach\s+partition' THEN
    FOR older IN
        WITH tables AS NOT MATERIALIZED (SELECT c.*, ARRAY(SELECT attname FROM pg_attribute
          WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY 1) AS names FROM pg_class c WHERE NOT relispartition)
        SELECT DISTINCT part.oid FROM cenotaph.attached JOIN tables parent ON parent.oid = relation, tables part
        WHERE parent.relkind = 'p' AND 'cenotaph_moved' = ANY (parent.names)
          AND part.relkind IN ('r', 'p') AND strpos(lower(statements), lower(part.relname)) > 0
          AND part.names = array_remove(parent.names, 'cenotaph_moved') AND pg_has_role(part.relowner, 'USAGE')
          AND part.oid NOT IN (SELECT relation FROM cenotaph.member) LOOP
      PERFORM cenotaph_private.change(format('ALTER TABLE %s ADD cenotaph_moved boolean NOT NULL DEFAULT false', older));
    END LOOP;
  END IF;
END $$;
