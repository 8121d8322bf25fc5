SELECT 'its lease is still running; stop the agent, and wait a few seconds' WHERE cenotaph.leased()
UNION ALL
SELECT count(*) || ' refusals have not reached the audit log' FROM cenotaph.refusal HAVING count(*) > 0
UNION ALL
SELECT count(*) || ' erasures still keep rows, which apps would see again'
FROM cenotaph.reminder HAVING count(*) > 0
