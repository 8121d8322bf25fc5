-- Carries apps' requests for barriers, and the agent's answers. None is kept for long, and losing
-- any is safe, because the app asks again.
local MAX_REQUESTS = 10000
local KEPT_MS = 10000

if ARGV[1] == 'ask' then
  -- Only so that the apps of a closed cache do not wait. No barrier rests on this clock.
  local run, till = unpack(redis.call('HMGET', FENCES, 'run', 'lease_till'))
  if not till or tonumber(till) <= now_ms() or run ~= run_id() then
    return {'CLOSED'}
  end
  local requests = KEYS[OWN_KEYS + 1]
  redis.call('RPUSH', requests, ARGV[2])
  redis.call('LTRIM', requests, -MAX_REQUESTS, -1)
  redis.call('PEXPIRE', requests, KEPT_MS)
  return {'ASKED'}
end

for i = OWN_KEYS + 1, #KEYS do
  redis.call('RPUSH', KEYS[i], ARGV[2])
  redis.call('PEXPIRE', KEYS[i], KEPT_MS)
end
return {}
