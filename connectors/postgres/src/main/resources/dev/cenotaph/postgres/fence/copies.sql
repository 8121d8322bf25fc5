-- A sweep's triggers see the values that it erases, and could write any function of them into a row that stays. No
-- comparison would recognize them all. So each value that they write there must have another source, or the sweep fails.

CREATE OR REPLACE FUNCTION cenotaph_private.words(value text) RETURNS text[] IMMUTABLE
RETURN array_remove(regexp_split_to_array(lower(coalesce(value, '') COLLATE "default") COLLATE "C", '[[:space:][:punct:]]+'), '');

-- The team's code that may have written a row: the functions that are running, its table's BEFORE triggers, and rules.
CREATE OR REPLACE FUNCTION cenotaph_private.writing_code(part regclass, context text) RETURNS text[] STABLE LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(
    WITH routine AS (
      SELECT oid, prosrc FROM pg_proc WHERE oid >= 16384 AND CASE WHEN strpos(context, proname || '(') + strpos(context, '"' || proname || '"') > 0
          OR oid IN (SELECT tgfoid FROM pg_trigger WHERE tgrelid = part AND tgtype & 3 = 3)
        THEN pronamespace::regnamespace::text NOT IN ('cenotaph', 'cenotaph_private', 'cenotaph_rules') END)
    SELECT concat(prosrc, pg_get_function_sqlbody(oid)) FROM routine
    UNION SELECT quote_literal(string_to_table(encode(tgargs, 'escape'), E'\\000')) FROM routine r JOIN pg_trigger ON tgfoid = r.oid
    UNION SELECT pg_get_ruledef(oid) FROM pg_rewrite JOIN cenotaph.member ON relation = ev_class
    WHERE current_setting('cenotaph.ruled')::boolean);
END $$;

-- The literals in some code, and the words by which a trigger can say what has fired it.
CREATE OR REPLACE FUNCTION cenotaph_private.own_words(code text[]) RETURNS text[] STABLE LANGUAGE plpgsql
SET standard_conforming_strings = on AS $$
BEGIN
  RETURN cenotaph_private.words(concat_ws(' ',
    (SELECT string_agg(token[1], ' ') FROM unnest(code) piece,
      regexp_matches(piece, '--[^\n]*|/\*(?:[^*]|\*(?!/))*\*/|(''[^'']*''|\m(?:\d+|true)\M)', 'gi') token),
    CASE WHEN code::text ~* '(current|session)_user' THEN session_user END,
    CASE WHEN code::text ~* 'tg_op' THEN 'update delete' END,
    CASE WHEN code::text ~* 'tg_table_name' THEN (SELECT string_agg(relation::text, ' ') FROM cenotaph.member) END));
END $$;

-- Whether a value is zero or false, is one step from the old one, or comes from the clock or the transaction's id.
CREATE OR REPLACE FUNCTION cenotaph_private.tells_nothing(type pg_type, was text, now text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  -- A column may round its times.
  present numrange := numrange(extract(epoch FROM pg_catalog.now()) - 1, extract(epoch FROM clock_timestamp()) + 1);
BEGIN
  IF type.typcategory = 'N' AND now ~ '^-?[0-9][0-9.e+-]*$' THEN
    RETURN now::numeric IN (0, txid_current()) OR present @> now::numeric OR present @> now::numeric / 1000
      OR was IN ((now::numeric - 1)::text, (now::numeric + 1)::text);
  ELSIF ARRAY[type.oid, type.typbasetype] && '{timestamp, timestamptz}'::regtype[]::oid[] THEN
    -- A time that is reckoned from now(), or is in another zone, has its microseconds.
    RETURN present @> extract(epoch FROM now::timestamptz) OR present @> extract(epoch FROM now::timestamp)
      OR nullif(lower(present) % 1, 0) = extract(epoch FROM now::timestamp) % 1;
  END IF;
  RETURN type.typcategory = 'B' AND now = 'false';
END $$;

-- Whether the code keeps a number as a total, so that its change takes the erased amount out. A total that may be
-- negative can grow by that, and is known by a trigger which adds to it.
CREATE OR REPLACE FUNCTION cenotaph_private.lessens_total(name name, was text, now text, code text) RETURNS boolean
STABLE LANGUAGE plpgsql SET standard_conforming_strings = on AS $$
DECLARE
  total text := '"?' || regexp_replace(name, '(\W)', '\\\1', 'g') || '"?\s*';
  becomes text := '\W' || total || ':?=(coalesce|greatest|select|[\s(0,])*';
  itself text := '([\w"]+\.)?' || total || '(,\s*0\s*\)\s*)?';
BEGIN
  IF (was || ' ' || now ~ '^-?[0-9.]+ -?[0-9.]+$') IS NOT TRUE THEN
    RETURN false;
  ELSIF now::numeric BETWEEN SYMMETRIC 0 AND was::numeric THEN
    RETURN code ~* (becomes || '(' || itself || '[-+]|(sum|count)\s*\()');
  END IF;
  RETURN code ~* (becomes || itself || '-') AND EXISTS (
    SELECT FROM pg_proc WHERE oid IN (SELECT tgfoid FROM pg_trigger) AND prosrc ~* (becomes || itself || '\+'));
END $$;

-- Whether some triggers learn nothing of the old row, except whether a column has changed, and read no other.
CREATE OR REPLACE FUNCTION cenotaph_private.reads_only_new(code text[]) RETURNS boolean STABLE LANGUAGE plpgsql
SET standard_conforming_strings = on AS $$
BEGIN
  RETURN NOT EXISTS (SELECT FROM unnest(code) piece WHERE piece !~* '\mbegin\M.*\mreturn\M'
    OR regexp_replace(piece, '\mdistinct\s+from\s+old\M|\mold\.\w+\s+is\s+distinct\s+from\M', '', 'gi') ~* '\m(old|from|table|returning|execute)\M'
    OR EXISTS (SELECT FROM regexp_matches(piece, '(\w+)"?\s*\(', 'g') called
      JOIN pg_proc ON proname IN (called[1]::name, lower(called[1])::name) AND oid >= 16384
      WHERE prolang <> (SELECT l.oid FROM pg_language l WHERE lanname = 'c')));
END $$;

-- For a row that stays, or a new one: fails the sweep if a column gets a value that has no other source. It passes over
-- the "spared" columns, which are a new row's links, or will be cleared in their turn.
-- It gives false for such a row that is inserted because another was cleared. That is a history, and is to be dropped.
CREATE OR REPLACE FUNCTION cenotaph_private.copies_nothing(table_id integer, part regclass, was anyelement, now anyelement, spared name[])
RETURNS boolean LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  is_new boolean := num_nulls(was) = 1;
  may_be_history boolean := is_new AND current_setting('cenotaph.clearing')::boolean;
  names name[];
  fields text;
  olds text[] COLLATE "C";
  news text[] COLLATE "C";
  change record;
  context text;
  code text[];
  known text[] COLLATE "C";
  doubtful text[];
BEGIN
  SELECT array_agg(attname), string_agg(format(CASE atttypid WHEN 'tsvector'::regtype THEN 'strip(t.%I)' ELSE 't.%I' END, attname)
    || '::text COLLATE "C"', ', ') INTO names, fields FROM pg_attribute
  WHERE attrelid = part AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND attname <> ALL (spared)
    AND attname !~ '^cenotaph_(generation|owner|anonymized|moved)';
  EXECUTE format('SELECT (SELECT ARRAY[%1$s]::text[] FROM (SELECT ($1).*) t), (SELECT ARRAY[%1$s]::text[] FROM (SELECT ($2).*) t)', fields)
    INTO olds, news USING was, now;
  FOR change IN SELECT c.*, format('%s.%I', a.relation, name) AS place, CASE WHEN is_new THEN pg_get_expr(adbin, adrelid) END AS by_default,
        is_new AND (attidentity <> ''
          OR NOT may_be_history AND EXISTS (SELECT FROM pg_constraint WHERE conrelid = part AND contype = 'f' AND attnum = ANY (conkey))) AS is_key
      FROM unnest(names, olds, news) c (name, old, new) JOIN pg_attribute ON attrelid = part AND attname = name
      JOIN pg_type t ON t.oid = atttypid JOIN cenotaph.attached a ON a.id = table_id LEFT JOIN pg_attrdef ON adrelid = part AND adnum = attnum
      WHERE c.new IS NOT NULL AND c.new IS DISTINCT FROM c.old AND cenotaph_private.tells_nothing(t, c.old, c.new) IS NOT TRUE LOOP
    CONTINUE WHEN change.is_key OR change.by_default ~ '(nextval|uuid[a-z0-9_]*|random[a-z_]*)[(]' OR change.place IN (TABLE cenotaph.accepted);
    IF code IS NULL THEN
      GET DIAGNOSTICS context = PG_CONTEXT;
      code := cenotaph_private.writing_code(part, context);
      EXIT WHEN pg_trigger_depth() = 1 AND cenotaph_private.reads_only_new(code);
      known := cenotaph_private.own_words(code) || cenotaph_private.words(
        (SELECT string_agg(c.new, ' ') FROM unnest(olds, news) c (old, new) WHERE c.old = c.new AND c.new <> 'true'));
    END IF;
    IF NOT (cenotaph_private.words(replace(replace(replace(change.new,
          pg_catalog.now()::text, ''), to_json(pg_catalog.now()) #>> '{}', ''), current_date::text, ''))
        <@ (known || cenotaph_private.words(change.old) || cenotaph_private.own_words(ARRAY[change.by_default]))
        OR cenotaph_private.lessens_total(change.name, change.old, change.new, array_to_string(code, ';'))) THEN
      doubtful := doubtful || change.place;
    END IF;
  END LOOP;
  IF doubtful IS NOT NULL AND NOT may_be_history THEN
    RAISE 'a trigger would write what may be an erased value into %. Change the trigger, or have a rule clear the column. If it gets nothing personal, put that name in "accept", and attach again',
      array_to_string(doubtful, ' and ');
  END IF;
  RETURN doubtful IS NULL;
END $$;
