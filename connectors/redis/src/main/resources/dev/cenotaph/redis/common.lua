-- Put in front of every script. The fences, the progress and the lease are fields of one key, so
-- that eviction takes all of them or none. So are the queued refusals and their counters.
local FENCES, REFUSALS, FENCES_SEAL, REFUSALS_SEAL = unpack(KEYS, 1, 4)
local OWN_KEYS = 4
local VERSION = '1'
local GENERATION, VALUE = 'cenotaph:generation', 'cenotaph:value'

-- New at each start of the server, and in no snapshot. A primary that is demoted keeps it, and may
-- be set to take writes, so this fails there as a read-only replica would.
local function run_id()
  local info = redis.call('INFO', 'server', 'replication')
  if not string.find(info, '\nrole:master', 1, true) then
    error({err = 'READONLY This server is a replica'})
  end
  local _, at = string.find(info, 'run_id:', 1, true)
  return string.sub(info, at + 1, at + 40)
end

local function now_ms()
  local time = redis.call('TIME')
  return time[1] * 1000 + math.floor(time[2] / 1000)
end

local function digits(number)
  return string.format('%.0f', number)
end

-- Data can go back while the server runs: by a full sync from a replica that was behind, by DEBUG
-- RELOAD, or by RESTORE. Nothing in the data can show that, but the way it is held can. SETRANGE
-- leaves a string in the raw encoding, and every load stores a 64-bit integer as one. A short text
-- would not do: whether that is loaded raw depends on the version and on the key's name.
local function seal_of(count)
  return string.format('1%017.0f', count)
end

local function seal(key, count)
  redis.call('SETRANGE', key, 0, seal_of(count))
end

-- Whether the count was sealed here, and nothing has been loaded since.
local function sealed(key, count)
  return count and redis.call('OBJECT', 'ENCODING', key) == 'raw'
    and redis.call('GET', key) == seal_of(count)
end

local function fence(subject)
  return redis.call('HGET', FENCES, 'f:' .. subject)
end

-- The generation that the library stored with a key, or false if something else wrote it.
local function stamp(key)
  local found = redis.pcall('HGET', key, GENERATION)
  return type(found) == 'string' and string.match(found, '^%d+$') or false
end

local function fail(why)
  error({err = 'CENOTAPH ' .. why})
end

local function check_setup(version, stored_pattern, pattern)
  if version and version ~= VERSION then
    fail('the fences have format ' .. version .. ', which this release does not know')
  elseif stored_pattern and stored_pattern ~= pattern then
    fail('this database is fenced with the pattern ' .. stored_pattern)
  end
end
