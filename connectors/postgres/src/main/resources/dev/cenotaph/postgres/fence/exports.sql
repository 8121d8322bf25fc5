-- A row as JSON, less some columns. A json column may hold what jsonb may not, such as a NUL or half of a surrogate pair.
CREATE OR REPLACE FUNCTION cenotaph_private.as_json(fields anyelement, left_out text[]) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  written text;
BEGIN
  RETURN (to_jsonb(fields) - left_out)::text;
EXCEPTION WHEN data_exception THEN
  EXECUTE (SELECT format('SELECT to_json(t.*) FROM (SELECT %s) t', string_agg(format('($1).%I', attname), ', ' ORDER BY attnum))
    FROM pg_attribute WHERE attrelid = (SELECT typrelid FROM pg_type WHERE oid = pg_typeof(fields))
      AND attnum > 0 AND NOT attisdropped AND attname::text COLLATE "C" <> ALL (left_out)) INTO written USING fields;
  RETURN written;
END $$;
