-- The agent's steps. Apart from those that need no claim, each runs only for the
-- incarnation that last claimed this run of the server, and only on data no older than that
-- incarnation has seen, however late it arrives.
local verb, owner, least_serial = unpack(ARGV, 1, 3)
local args = {unpack(ARGV, 4)}
local steps = {}
local RECEIPT_MS = 60000
local IN_DOUBT = '-1'

local function changed()
  seal(FENCES_SEAL, redis.call('HINCRBY', FENCES, 'serial', 1))
end

-- Each fence leaves a field 'u:SUBJECT' until a sweep has been through this very data. A snapshot
-- that has the subject's erased keys therefore has that field, or lacks the tombstone. Release 0.4.0
-- left no such field, so none counts as absent until the progress covers 'unmarked_through'.
local function swept(subject)
  local mark, unmarked = unpack(redis.call('HMGET', FENCES, 'u:' .. subject, 'unmarked_through'))
  return not mark and not unmarked
end

-- What the library did not write belongs to the erasure that stands. It is a reopened subject's own
-- if the earlier keys have been swept, or an operator has said so in the field 'n:SUBJECT'. Otherwise
-- it is in doubt, as is such a key for which the caller can name no subject.
local function generation_of(key, subject)
  local stamped = stamp(key)
  if stamped or subject == '' then
    return stamped or IN_DOUBT
  end
  local current = fence(subject)
  if not current then
    return '1'
  elseif current % 2 == 0 then
    return digits(current - 1)
  end
  local dated = swept(subject) or redis.call('HGET', FENCES, 'n:' .. subject) == current
  return dated and current or IN_DOUBT
end

-- Whether a key holds nothing but what the library stores.
local function is_only_an_entry(key)
  local fields = stamp(key) and redis.call('HGETALL', key) or {}
  return #fields == 4 and (fields[1] == VALUE or fields[3] == VALUE)
end

local function was_replica()
  return not string.find(redis.call('INFO', 'replication'), 'second_repl_offset:-1', 1, true)
end

-- Encodings are no promise of the server's, so they are tried, if this user may run RESTORE. That
-- breaks the queue's seal, which only gives later refusals a new boot id.
local function check_seals()
  seal(REFUSALS_SEAL, 0)
  local holds = sealed(REFUSALS_SEAL, 0)
  local dump = redis.pcall('DUMP', REFUSALS_SEAL)
  local loaded = type(dump) == 'string'
    and redis.pcall('RESTORE', REFUSALS_SEAL, 0, dump, 'REPLACE').ok
  if not holds or loaded and sealed(REFUSALS_SEAL, 0) then
    fail('this server does not show when its data is put back; use a version that docs/redis.md lists')
  end
end

-- Sentinel promotes a replica without telling the old primary, which would go on confirming sweeps
-- that the new one never gets. Each Sentinel listens on this channel of every server it watches.
local function refuse_sentinel()
  if not redis.acl_check_cmd('PUBSUB', 'NUMSUB') then
    fail('this user may not run PUBSUB NUMSUB, which shows whether Sentinel manages the server')
  elseif redis.call('PUBSUB', 'NUMSUB', '__sentinel__:hello')[2] > 0 then
    fail('Sentinel manages this server, and is not supported, since it can replace the primary unnoticed')
  end
end

function steps.inspect()
  local node, cluster, pattern = unpack(args)
  local version, stored_pattern, stored_node, stored_cluster =
    unpack(redis.call('HMGET', FENCES, 'version', 'pattern', 'node', 'cluster'))
  check_setup(version, stored_pattern, pattern)
  if version and (stored_node ~= node or stored_cluster ~= cluster) then
    fail('this database belongs to ' .. stored_node .. ' of cluster ' .. stored_cluster)
  end
end

function steps.last_beat()
  return redis.call('HMGET', FENCES, 'lineage', 'beat')
end

-- A standby that has watched this very data go only forwards keeps its lease and its lineage, so
-- apps and exports go on. Anyone else may have come upon data that was put back.
function steps.claim()
  steps.inspect()
  check_seals()
  local node, cluster, pattern, watched_lineage, watched_serial = unpack(args)
  local earlier_owner, run, lineage, serial =
    unpack(redis.call('HMGET', FENCES, 'owner', 'run', 'lineage', 'serial'))
  local unbroken = run == run_id() and earlier_owner ~= '' and sealed(FENCES_SEAL, serial)
  if not unbroken or lineage ~= watched_lineage or tonumber(serial) < tonumber(watched_serial) then
    lineage = owner
    redis.call('HDEL', FENCES, 'lease_till')
  end
  if earlier_owner and not unbroken then
    redis.call('HSET', FENCES, 'loaded', 1)
  end
  -- A purge speaks for this server's files, and not for data that came from elsewhere. Earlier
  -- releases kept its mark in 'purged', where it reached replicas.
  redis.call('HDEL', FENCES, 'purged')
  if not unbroken and (run == run_id() or was_replica()) then
    redis.call('HDEL', FENCES, 'files_purged')
  end
  redis.call('HSET', FENCES, 'version', VERSION, 'pattern', pattern, 'node', node,
    'cluster', cluster, 'owner', owner, 'run', run_id(), 'lineage', lineage)
  redis.call('HSETNX', FENCES, 'position', 0)
  local position, marked = unpack(redis.call('HMGET', FENCES, 'position', 'marked_through'))
  if position ~= (marked or '0') then
    redis.call('HSET', FENCES, 'unmarked_through', position, 'marked_through', position)
  end
  -- Later refusals get a new boot id.
  redis.call('HDEL', REFUSALS, 'run', 'earlier_boot', 'earlier_last')
  changed()
  return {run_id(), lineage}
end

function steps.beat()
  redis.call('HINCRBY', FENCES, 'beat', 1)
end

function steps.now()
  return {digits(now_ms())}
end

-- The serial tells an app which of its calls came before this reading of the clock.
function steps.begin_lease()
  changed()
  return {digits(now_ms()), redis.call('HGET', FENCES, 'serial')}
end

function steps.read()
  return redis.call('HMGET', FENCES, unpack(args))
end

function steps.save()
  redis.call('HSET', FENCES, unpack(args))
  changed()
end

-- The mark goes to this server's own files alone, because a replica's have not been rewritten.
function steps.purged()
  redis.set_repl(redis.REPL_AOF)
  redis.call('HSET', FENCES, 'files_purged', args[1])
  redis.set_repl(redis.REPL_ALL)
  changed()
end

function steps.revoke()
  redis.call('HDEL', FENCES, 'lease_till')
  changed()
end

-- Pairs of subject and generation.
function steps.fence()
  for i = 1, #args, 2 do
    local before, after = tonumber(fence(args[i]) or 1), tonumber(args[i + 1])
    if before < after then
      if after % 2 == 0 or before + 1 < after then
        redis.call('HSET', FENCES, 'u:' .. args[i], args[i + 1])
      elseif redis.call('HSETNX', FENCES, 'u:' .. args[i], args[i + 1]) == 1 then
        local earlier = redis.call('HGET', FENCES, 'reopened') or ''
        redis.call('HSET', FENCES, 'reopened', earlier .. args[i] .. ' ')
      end
      redis.call('HSET', FENCES, 'f:' .. args[i], args[i + 1])
    end
  end
  changed()
end

-- Pairs of a mark's field and what it held when the sweep began.
function steps.unmark()
  for i = 1, #args, 2 do
    if redis.call('HGET', FENCES, args[i]) == args[i + 1] then
      redis.call('HDEL', FENCES, args[i])
    end
  end
  changed()
end

-- Drops these subjects from the head of those that wait for the sweep that follows a reopening.
function steps.reopened_swept()
  local waiting = redis.call('HGET', FENCES, 'reopened') or ''
  if string.sub(waiting, 1, #args[1]) == args[1] then
    redis.call('HSET', FENCES, 'reopened', string.sub(waiting, #args[1] + 1))
    changed()
  end
end

function steps.reached()
  if tonumber(redis.call('HGET', FENCES, 'position')) < tonumber(args[1]) then
    redis.call('HSET', FENCES, 'position', args[1], 'hash', args[2], 'marked_through', args[1])
    changed()
  end
end

-- The next cursor, and then pairs of subject and generation.
function steps.fences()
  local page = redis.call('HSCAN', FENCES, args[1], 'MATCH', 'f:*', 'COUNT', args[2])
  table.insert(page[2], 1, page[1])
  return page[2]
end

function steps.scan()
  local page = redis.call('SCAN', args[1], 'MATCH', args[2], 'COUNT', args[3])
  table.insert(page[2], 1, page[1])
  return page[2]
end

-- It is given each key's subject. Empty for a key that has gone.
function steps.generations()
  local found = {}
  for i = OWN_KEYS + 1, #KEYS do
    found[i - OWN_KEYS] = redis.call('EXISTS', KEYS[i]) == 1
      and generation_of(KEYS[i], args[i - OWN_KEYS]) or ''
  end
  return found
end

-- The generation, the size, and the value if it fits the room that is given.
function steps.value()
  local key, room = KEYS[OWN_KEYS + 1], tonumber(args[1])
  local kind, generation = redis.call('TYPE', key).ok, generation_of(key, args[2])
  if is_only_an_entry(key) then
    local size = redis.call('HSTRLEN', key, VALUE)
    return {generation, digits(size), size <= room and redis.call('HGET', key, VALUE)}
  elseif kind == 'string' then
    local size = redis.call('STRLEN', key)
    return {generation, digits(size), size <= room and redis.call('GET', key)}
  elseif kind ~= 'none' then
    local dump = redis.call('DUMP', key)
    return {generation, digits(#dump), #dump <= room and dump}
  end
end

-- For each key, its subject and the highest generation to remove. A reopened subject's live rows
-- are spared whatever the caller believed, and so are the keys in doubt.
function steps.remove()
  local removed = {}
  for i = 1, #KEYS - OWN_KEYS do
    local key, current = KEYS[i + OWN_KEYS], tonumber(fence(args[2 * i - 1]) or 0)
    local generation = tonumber(generation_of(key, args[2 * i - 1]))
    local dead = generation <= tonumber(args[2 * i]) and (current % 2 == 0 or generation < current)
    removed[i] = generation == tonumber(IN_DOUBT) and redis.call('EXISTS', key) == 1 and IN_DOUBT
      or digits(dead and redis.call('UNLINK', key) or 0)
  end
  changed()
  return removed
end

local function reopened_generation(pattern, subject)
  check_setup(redis.call('HGET', FENCES, 'version'), redis.call('HGET', FENCES, 'pattern'), pattern)
  local current = fence(subject)
  if not current or current % 2 == 0 then
    fail('this database has no reopening of that subject; check the id, and that the agent is serving')
  end
  return current
end

-- An operator's steps. Neither seals the data, which may have been put back.
function steps.remove_old()
  reopened_generation(args[1], args[2])
  for i = OWN_KEYS + 1, #KEYS do
    if generation_of(KEYS[i], args[2]) == IN_DOUBT then
      redis.call('UNLINK', KEYS[i])
    end
  end
end

function steps.call_new()
  redis.call('HSET', FENCES, 'n:' .. args[2], reopened_generation(args[1], args[2]))
end

-- A 'forget' that failed half way has deleted an event without counting it.
local function shipped()
  local counted, last = unpack(redis.call('HMGET', REFUSALS, 'shipped', 'last'))
  local through = tonumber(counted or 0)
  while through < tonumber(last or 0) and not redis.call('HGET', REFUSALS, digits(through + 1)) do
    through = through + 1
  end
  return through
end

function steps.refusals()
  local events, after = {}, shipped()
  for i = 1, tonumber(args[1]) do
    events[i] = redis.call('HGET', REFUSALS, digits(after + i)) or nil
    if not events[i] then
      break
    end
  end
  return events
end

-- A boot id and its last sequence. The queue may have been evicted and begun again meanwhile, so
-- writers wait for a receipt that names their own boot id.
function steps.forget()
  redis.call('SET', KEYS[OWN_KEYS + 1], args[2], 'PX', RECEIPT_MS)
  for sequence = shipped() + 1, tonumber(args[2]) do
    local event = redis.call('HGET', REFUSALS, digits(sequence))
    if not event or string.match(event, '^%S+') ~= args[1] then
      break
    end
    redis.call('HDEL', REFUSALS, digits(sequence))
    redis.call('HSET', REFUSALS, 'shipped', digits(sequence))
  end
end

if verb ~= 'revoke' then
  refuse_sentinel()
end
local needs_no_claim = {inspect = 1, last_beat = 1, claim = 1, remove_old = 1, call_new = 1}
if not needs_no_claim[verb] then
  local stored_owner, run, serial = unpack(redis.call('HMGET', FENCES, 'owner', 'run', 'serial'))
  if not stored_owner then
    fail('the fences have been evicted, flushed or lost')
  elseif run ~= run_id() then
    fail('the server has been restarted or replaced')
  elseif stored_owner ~= owner then
    fail('the fences belong to another incarnation')
  elseif tonumber(serial) < tonumber(least_serial) or not sealed(FENCES_SEAL, serial) then
    redis.call('HDEL', FENCES, 'lease_till')
    redis.call('HSET', FENCES, 'owner', '')
    fail('the data has been rolled back')
  end
end
local answer = steps[verb]() or {}
table.insert(answer, redis.call('HGET', FENCES, 'serial') or '0')
return answer
