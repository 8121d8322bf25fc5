-- An app's read or write, judged and carried out in one step.
local MAX_QUEUED_REFUSALS = 100000
local AGENT_PATIENCE_MS = 3000
local CLOCK_GRAIN_MS = 100
local KEY = KEYS[OWN_KEYS + 1]
local verb, pattern, least_position, subject, reckoned, patient, known_lead = unpack(ARGV, 1, 7)

local version, stored_pattern, node, leased_run, from, till, position, serial, began, lead =
  unpack(redis.call('HMGET', FENCES, 'version', 'pattern', 'node', 'run', 'lease_from',
    'lease_till', 'position', 'serial', 'lease_began', 'lease_lead'))
lead = lead or '0'
check_setup(version, stored_pattern, pattern)
local run, now = run_id(), now_ms()
if till and (now < tonumber(from) or tonumber(till) <= now) then
  -- The lease is over for good, even if the clock comes back into it.
  redis.pcall('HDEL', FENCES, 'lease_till')
  till = false
elseif till and now - from >= CLOCK_GRAIN_MS then
  -- So that a clock which is set back within the lease ends it too.
  redis.pcall('HSET', FENCES, 'lease_from', digits(now))
end
local open = till and leased_run == run and sealed(FENCES_SEAL, serial)
  and tonumber(position) >= tonumber(least_position)
-- Every answer ends with this, for the app's LeaseClock. The lease must last by that clock too.
local reading = open
  and table.concat({digits(now), till, serial, began or serial .. ' ' .. from, lead}, ' ') or ''
if open and reckoned + (known_lead == '' and 0 or math.max(0, lead - known_lead)) >= tonumber(till) then
  if patient == 'true' then
    return {'AWAIT_RENEWAL', reading}
  end
  open = false
end
local expected = fence(subject) or '1'

if verb == 'get' then
  if not open then
    return {'CLOSED', reading}
  elseif stamp(KEY) ~= expected or tonumber(expected) % 2 == 0 then
    return {'MISS', reading}
  end
  return {'HIT', expected, redis.call('HGET', KEY, VALUE), reading}
end

local observed, fresh_boot_id, ttl_ms, value = unpack(ARGV, 8, 11)
local reason = not open and 'UNVERIFIED'
  or tonumber(expected) % 2 == 0 and 'ERASED'
  or observed == '0' and 'MISSING_GENERATION'
  or tonumber(observed) < tonumber(expected) and 'STALE_GENERATION'
  or observed ~= expected and 'FUTURE_GENERATION'

if not reason then
  -- A script that fails half way is not undone.
  if not (redis.acl_check_cmd('HSET', KEY, VALUE, '')
      and (ttl_ms == '0' or redis.acl_check_cmd('PEXPIRE', KEY, ttl_ms))) then
    fail('this user may not run HSET or PEXPIRE')
  end
  redis.call('UNLINK', KEY)
  if verb == 'put' then
    redis.call('HSET', KEY, GENERATION, observed, VALUE, value)
    if ttl_ms ~= '0' then
      redis.call('PEXPIRE', KEY, ttl_ms)
    end
  end
  return {'ACCEPTED', reading}
end

local boot_id, queue_run, shipped, last =
  unpack(redis.call('HMGET', REFUSALS, 'boot', 'run', 'shipped', 'last'))
if (last or 0) - (shipped or 0) >= MAX_QUEUED_REFUSALS then
  return {'FULL', reading}
elseif queue_run ~= run or not sealed(REFUSALS_SEAL, last) then
  -- The sequence may have been rewound.
  boot_id = fresh_boot_id
end
local sequence = digits((last or 0) + 1)
seal(REFUSALS_SEAL, sequence)
redis.call('HSET', REFUSALS, 'boot', boot_id, 'run', run, 'last', sequence, sequence,
  table.concat({boot_id, sequence, reason, expected, observed, digits(now), subject}, ' '))
-- While the agent is down, its queue stands still, and the app need not wait for it.
local oldest = redis.call('HGET', REFUSALS, digits((shipped or 0) + 1))
local stalled = oldest and now - string.match(oldest, '(%d+) %S+$') > AGENT_PATIENCE_MS
return {reason, expected, boot_id, sequence, node or '', stalled and 'STALLED' or '', reading}
