-- Closes the tables of a database that has no fence, as cenotaph_private.seal does in one that has. See LostFence.java.
CREATE SCHEMA IF NOT EXISTS cenotaph_closed;

CREATE OR REPLACE FUNCTION cenotaph_closed.refuse() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'cenotaph: this database has lost its fence, so its personal tables are closed'
    USING ERRCODE = 'CE002', HINT = 'Retrying is safe. It opens after "cenotaph postgres attach".';
END $$;
GRANT EXECUTE ON FUNCTION cenotaph_closed.refuse TO PUBLIC;

CREATE OR REPLACE FUNCTION cenotaph_closed.seal(relation regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE (SELECT format('CREATE POLICY cenotaph_seal ON %1$s AS RESTRICTIVE USING (cenotaph_closed.refuse());
      COMMENT ON POLICY cenotaph_seal ON %1$s IS %2$L; CREATE POLICY cenotaph_sealed ON %1$s USING (true);
      ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY',
    relation, jsonb_build_object('enabled', relrowsecurity, 'forced', relforcerowsecurity)) FROM pg_class WHERE oid = relation);
END $$;

CREATE OR REPLACE FUNCTION cenotaph_closed.unseal(relation regclass, was jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('DROP POLICY cenotaph_seal ON %1$s; DROP POLICY cenotaph_sealed ON %1$s;
      ALTER TABLE %1$s %2$s ROW LEVEL SECURITY, %3$s FORCE ROW LEVEL SECURITY', relation,
    CASE WHEN was -> 'enabled' = 'true' OR EXISTS (SELECT FROM pg_policy WHERE polrelid = relation AND polname !~ '^cenotaph_seal')
      THEN 'ENABLE' ELSE 'DISABLE' END,
    CASE WHEN was -> 'forced' = 'false' THEN 'NO' END);
END $$;
