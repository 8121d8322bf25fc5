-- Carries apps' requests for barriers, and the agent's answers. Losing any is safe, because the app
-- asks again. They are bounded by number, since a full server would evict keys that expire.
local MAX_REQUESTS = 10000

if ARGV[1] == 'ask' then
  -- Only so that the apps of a closed cache do not wait. No barrier rests on this clock.
  local run, till = unpack(redis.call('HMGET', FENCES, 'run', 'lease_till'))
  if not till or tonumber(till) <= now_ms() or run ~= run_id() then
    return {'CLOSED'}
  end
  local requests = KEYS[OWN_KEYS + 1]
  redis.call('RPUSH', requests, ARGV[2])
  redis.call('LTRIM', requests, -MAX_REQUESTS, -1)
  return {'ASKED'}
end

local answered = KEYS[OWN_KEYS + 1]
for i = OWN_KEYS + 2, #KEYS do
  redis.call('RPUSH', KEYS[i], ARGV[2])
  if redis.call('RPUSH', answered, KEYS[i]) > MAX_REQUESTS then
    redis.call('UNLINK', redis.call('LPOP', answered))
  end
end
return {}
