-- Removes the rules of format 1, and keeps its fences, progress, refusals and generation columns.
DROP EVENT TRIGGER IF EXISTS cenotaph;
DO $$
DECLARE
  old regprocedure;
BEGIN
  FOR old IN SELECT oid FROM pg_proc WHERE pronamespace = 'cenotaph'::regnamespace
      AND (proname LIKE 'judge\_%' OR proname IN ('admit', 'shows', 'unseen', 'fenced_after',
        'guard', 'unguard', 'attach', 'guard_new_members')) LOOP
    EXECUTE format('DROP FUNCTION %s CASCADE', old);
  END LOOP;
END $$;
-- The team's own objects may call generation(), so it is replaced in place, and not dropped.
CREATE OR REPLACE FUNCTION cenotaph.generation(subject text) RETURNS bigint RETURN 1;
DROP FUNCTION cenotaph.newest;
DROP VIEW cenotaph.member;
DROP TABLE cenotaph.attached;
