SELECT 'its lease is still running; stop the agent, and wait a few seconds' WHERE cenotaph.leased()
UNION ALL
SELECT count(*) || ' refusals have not reached the audit log' FROM cenotaph.refusal HAVING count(*) > 0
UNION ALL
SELECT count(*) || ' erasures still keep rows, which apps would see again'
FROM cenotaph.reminder HAVING count(*) > 0
UNION ALL
SELECT count(DISTINCT subject) || ' erased subjects'' join keys would be forgotten, even by a later attach'
FROM cenotaph.key WHERE kind LIKE 'key %' HAVING count(*) > 0
UNION ALL
SELECT count(DISTINCT subject) || ' subjects have left join keys, and any rows under those would lose their owner'
FROM cenotaph.former WHERE kind <> 'padding' HAVING count(*) > 0
