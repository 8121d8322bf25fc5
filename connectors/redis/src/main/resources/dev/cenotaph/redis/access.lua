-- Each argument is a call. The answer has those that this user could not make. None is run.
local refused = {}
for _, call in ipairs(ARGV) do
  local words = {}
  for word in string.gmatch(call, '%S+') do
    table.insert(words, word)
  end
  local known, allowed = pcall(redis.acl_check_cmd, unpack(words))
  if not (known and allowed) then
    table.insert(refused, call)
  end
end
return refused
