-- A text that changes whenever anything does that faults.sql, leaks.sql, unclassified.sql, Drift.java or a repair reads.
-- A catalogue row gets a new xmin when it is changed. VACUUM and ANALYZE write in place, and leave it.
WITH member AS (SELECT relation::oid FROM cenotaph.member)
SELECT concat_ws(' ', count(*), sum(hashtextextended(xmin::text, 0)), current_setting('fsync'),
  EXISTS (SELECT FROM pg_largeobject_metadata), (SELECT sum(oid::bigint) FROM pg_subscription),
  (SELECT sum(hashtextextended(concat_ws(' ', oid, rolname, rolsuper, rolbypassrls, rolinherit), 0)) FROM pg_roles))
FROM (
  -- Apps may make temporary tables all the time.
  SELECT xmin FROM pg_class WHERE relpersistence <> 't'
  UNION ALL SELECT xmin FROM pg_attribute WHERE attnum > 0 AND (attacl IS NOT NULL
    OR attname IN ('cenotaph_generation', 'cenotaph_owner') OR attrelid IN (TABLE member))
  UNION ALL SELECT xmin FROM pg_description WHERE objoid >= 16384 AND objsubid = 0
  UNION ALL SELECT xmin FROM pg_namespace
  UNION ALL SELECT xmin FROM pg_inherits
  UNION ALL SELECT xmin FROM pg_constraint WHERE conrelid IN (TABLE member) OR confrelid IN (TABLE member) OR contypid <> 0
  UNION ALL SELECT xmin FROM pg_index WHERE indrelid IN (TABLE member)
  UNION ALL SELECT xmin FROM pg_type WHERE typtype = 'd'
  UNION ALL SELECT xmin FROM pg_enum
  UNION ALL SELECT xmin FROM pg_policy
  UNION ALL SELECT xmin FROM pg_trigger
  UNION ALL SELECT xmin FROM pg_event_trigger
  UNION ALL SELECT xmin FROM pg_rewrite
  UNION ALL SELECT xmin FROM pg_proc WHERE oid >= 16384
  UNION ALL SELECT xmin FROM pg_auth_members
  UNION ALL SELECT xmin FROM pg_publication
  UNION ALL SELECT xmin FROM pg_publication_rel
  UNION ALL SELECT xmin FROM pg_publication_namespace
  UNION ALL SELECT xmin FROM pg_subscription_rel
  UNION ALL SELECT xmin FROM cenotaph.attached
  UNION ALL SELECT xmin FROM cenotaph.made_by
  UNION ALL SELECT xmin FROM cenotaph.heard WHERE length(marker) > 32
  UNION ALL SELECT xmin FROM cenotaph.judged
  UNION ALL SELECT xmin FROM cenotaph.preparing
  UNION ALL SELECT xmin FROM cenotaph.impersonal
  UNION ALL SELECT xmin FROM cenotaph.accepted) every_row
