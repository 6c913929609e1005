-- Builds all that a script can reach. Returns the scripts' environment, and the function that runs one.
--
-- Two rules: a script can change nothing that outlives it, and no C function may work for long without a pause.

local builtins = ...
local as_builtin, caught, command = builtins.as_builtin, builtins.caught, builtins.command
local error, pcall, rawget, rawset, select = error, pcall, rawget, rawset, select
local tonumber, tostring, type, unpack, xpcall = tonumber, tostring, type, unpack, xpcall
local concat, insert, remove, sort = table.concat, table.insert, table.remove, table.sort
local floor, min, modf = math.floor, math.min, math.modf

-- No table that fits in memory is longer, though one with holes can claim to be.
local LONGEST = 2 ^ 21
local PIECES_AT_ONCE = 1024
local READ_ONLY = "Attempt to modify a readonly table"
-- The script's level, for errors raised in a function that as_builtin wraps.
local CALLER = 3

-- What each read-only view shows.
local globals, frozen = {}, {}

local function freeze(contents)
  local view = setmetatable({}, {
    __index = contents,
    __newindex = function() error(READ_ONLY, 2) end,
    __metatable = false,
  })
  frozen[view] = contents
  return view
end

local function is_short(number)
  number = tonumber(number)
  return number and number >= -LONGEST and number <= LONGEST
end

-- The base library

for name in ("_VERSION assert error gcinfo getmetatable ipairs rawequal select setmetatable " ..
  "tonumber tostring type"):gmatch("%S+") do
  globals[name] = _G[name]
end

-- These three look through a view, but never hand out the table behind it.
local function or_view(plain, for_views) return builtins.as_viewer(next, plain, for_views) end

globals.rawget = or_view(rawget, function(target, key) return rawget(frozen[target] or target, key) end)
globals.next = or_view(next, function(target, key) return next(frozen[target] or target, key) end)
globals.pairs = or_view(pairs, function(target) return frozen[target] and globals.next or next, target, nil end)

local function settle(handler, ok, ...)
  if ok then return true, ... end
  local failure = caught((...))
  if handler then return false, (select(2, settle(nil, pcall(handler, failure)))) end
  local message = type(failure) == "table" and rawget(failure, "err")
  return false, type(message) == "string" and message or failure
end

function globals.pcall(...) return settle(nil, pcall(...)) end

-- Lua's own would run the handler of an error from the hook with the hook off.
function globals.xpcall(action, handler) return settle(handler, pcall(action)) end

globals.rawset = as_builtin(function(target, key, value)
  if frozen[target] then error(READ_ONLY, 0) end
  return rawset(target, key, value)
end)

globals.unpack = as_builtin(function(list, first, last)
  if first == nil and last == nil then return unpack(list) end
  -- Lua's own count of the results can overflow.
  if not (is_short(first or 1) and is_short(last or #list)) then error("too many results to unpack", CALLER) end
  return unpack(list, first, last)
end)

-- Garbage is collected when there is much, and the collector's settings would outlive the script.
function globals.collectgarbage(option)
  return option == "count" and collectgarbage("count") or 0
end

-- table

local function check_shift(list, position)
  if not (is_short(position) and is_short(#list)) then error("position out of bounds", CALLER + 1) end
end

local insert_at, remove_at = builtins.as_shift(insert), builtins.as_shift(remove)

local function less(left, right) return left < right end

globals.table = freeze {
  getn = table.getn,
  maxn = table.maxn,
  insert = builtins.as_insert(function(list, ...)
    if frozen[list] then error(READ_ONLY, 0) end
    local insert = insert
    if select("#", ...) == 2 then
      check_shift(list, (...))
      insert = insert_at
    end
    insert(list, ...)
  end),
  remove = as_builtin(function(list, position)
    local remove = remove
    if position ~= nil then
      check_shift(list, position)
      remove = remove_at
    end
    return remove(list, position)
  end),
  sort = as_builtin(function(list, is_before)
    sort(list, is_before and function(left, right) return is_before(left, right) end or less)
  end),
  concat = as_builtin(function(list, separator, first, last)
    first, last = first or 1, last or #list
    if last - first < PIECES_AT_ONCE then return concat(list, separator, first, last) end
    local parts = {}
    for from = first, last, PIECES_AT_ONCE do
      parts[#parts + 1] = concat(list, separator, from, min(from + PIECES_AT_ONCE - 1, last))
    end
    return concat(parts, separator)
  end),
}

-- string

local match_next, locate_next, sub = builtins.match_next, builtins.locate_next, string.sub
string.find, string.match, string.gsub, string.rep = builtins.find, builtins.match_first, builtins.gsub, builtins.rep
string.upper, string.lower, string.reverse = builtins.upper, builtins.lower, builtins.reverse
string.char, string.format = builtins.as_variadic(string.char), builtins.as_format(string.format)
string.dump = nil

function string.gmatch(subject, pattern)
  local position = 0
  if not builtins.find(pattern, "(", 1, true) then
    return function()
      local first, last = locate_next(subject, pattern, position)
      if not first then return end
      position = last < first and first or last
      return sub(subject, first, last)
    end
  end
  local function advance(next_position, ...)
    position = next_position or position
    return ...
  end
  return function() return advance(match_next(subject, pattern, position)) end
end

string.gfind = string.gmatch
globals.string = freeze(string)
getmetatable("").__metatable = freeze { __index = globals.string }

-- math and bit

local random, bits = builtins.random, builtins.bits
math.max, math.min = builtins.as_variadic(math.max), builtins.as_variadic(math.min)
math.randomseed = builtins.seed
math.random = as_builtin(function(low, high)
  if low == nil then return random() end
  local position = high and 2 or 1
  if high == nil then low, high = 1, low end
  low, high = modf(low), (modf(high))
  if low > high then error("bad argument #" .. position .. " to 'random' (interval is empty)", CALLER) end
  return low + floor(random() * (high - low + 1))
end)
globals.math = freeze(math)

local bit = {}
for operator, name in ipairs { "band", "bor", "bxor", "lshift", "rshift", "arshift", "rol", "ror" } do
  bit[name] = operator > 3 and function(value, count) return bits(operator, value, count) end or
    function(value, ...)
      value = bits(2, value, 0)
      local others = { ... }
      for index = 1, select("#", ...) do value = bits(operator, value, others[index]) end
      return value
    end
end
function bit.bswap(value) return bits(9, value, 0) end
function bit.tobit(value) return bit.bor(value) end
function bit.bnot(value) return bit.bxor(value, -1) end
function bit.tohex(value, digits)
  digits = bit.bor(digits or 8)
  return (digits < 0 and "%08X" or "%08x"):format(bit.bor(value) % 2 ^ 32):sub(9 - min(math.abs(digits), 8))
end
globals.bit = freeze(bit)

globals.cjson = freeze { encode = builtins.encode_json, decode = builtins.decode_json, null = builtins.null }

-- cmsgpack and struct

local function packing(kind, names)
  local library = {}
  for name in names:gmatch("%S+") do
    local action = builtins[name .. "_" .. kind]
    library[name] = as_builtin(function(...)
      local results, count = action({ ... }, select("#", ...))
      if not count then error(results, CALLER) end
      return unpack(results, 1, count)
    end)
  end
  return freeze(library)
end

globals.cmsgpack = packing("message", "pack unpack unpack_one unpack_limit")
globals.struct = packing("layout", "pack unpack size")

-- server

local function refuse(message) error { err = "ERR " .. message } end

local server = {
  LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3,
  REDIS_VERSION = "7.2.4", REDIS_VERSION_NUM = 0x070204, SERVER_NAME = "tenure",
}

server.call = builtins.as_command(function(...)
  local reply, is_error = command({ ... }, select("#", ...))
  if is_error then error(reply) end
  return reply
end)

server.pcall = builtins.as_command(function(...) return (command({ ... }, select("#", ...))) end)

function server.status_reply(text, ...)
  if type(text) ~= "string" or select("#", ...) > 0 then return { err = "ERR wrong number or type of arguments" } end
  return { ok = text }
end

function server.error_reply(text, ...)
  local status = server.status_reply(text, ...)
  if status.err then return status end
  text = text:gsub("^%-", ""):gsub("[\r\n]+$", "")
  return { err = text:find(" ", 1, true) and text or "ERR " .. text }
end

server.sha1hex = as_builtin(function(...)
  if select("#", ...) ~= 1 then refuse("wrong number of arguments") end
  return builtins.sha1hex(... or "")
end)

server.setresp = as_builtin(function(version)
  if version == nil then refuse("server.setresp() requires one argument.") end
  version = tonumber(version)
  if version ~= 2 and version ~= 3 then refuse("RESP version must be 2 or 3.") end
  builtins.use_resp3(version == 3)
end)

server.log = as_builtin(function(level, ...)
  if select("#", ...) == 0 then refuse("server.log() requires two arguments or more.") end
  if not tonumber(level) then refuse("First argument must be a number (log level).") end
  if tonumber(level) < 0 or tonumber(level) > 3 then refuse("Invalid log level.") end
  local words = {}
  for _, word in ipairs { ... } do words[#words + 1] = tostring(word) end
  builtins.log(concat(words, " "))
end)

-- Old scripts ask for what is always so: effects are stored, not scripts.
function server.replicate_commands() return true end

-- Functions

local FLAGS = { ["no-writes"] = true, ["allow-oom"] = true, ["allow-stale"] = true, ["allow-cross-slot-keys"] = true }
-- Only while a library's own text runs: what it has registered, as a list and by name.
local listing, callbacks

function server.register_function(name, callback)
  if not listing then refuse("server.register_function can only be called on FUNCTION LOAD command") end
  local flags, description = {}, false
  if type(name) == "table" then
    name, callback, flags, description = name.function_name, name.callback, name.flags or flags, name.description or false
  end
  if type(name) ~= "string" or not name:find("^[%w_]+$") then
    refuse("Function names can only contain letters, numbers, or underscores(_) and must be at least one character long")
  end
  if type(callback) ~= "function" then refuse("callback argument given to server.register_function must be a function") end
  if callbacks[name:lower()] then refuse("Function already exists in the library") end
  for _, flag in ipairs(flags) do
    if not FLAGS[flag] then refuse("unknown flag given") end
  end
  callbacks[name:lower()] = callback
  listing[#listing + 1] = { name, description and tostring(description), { unpack(flags) } }
end

local function refuse_command() refuse("a library can call commands only from its functions") end

-- The empty name lists the functions.
local function call_function(library, name, keys, arguments)
  listing, callbacks, command = {}, {}, refuse_command
  library()
  local listed, callback = listing, callbacks[name:lower()]
  listing, callbacks, command = nil, nil, builtins.command
  if name == "" then return listed end
  return callback(keys, arguments)
end

globals.server = freeze(server)
globals.redis = globals.server

-- The environment

globals._G = freeze(globals)
setmetatable(globals, {
  __index = function(_, name)
    error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
  end,
})

local note_line = builtins.note_line

-- Returns true and the script's result, or false and the error's text.
local function run(script, keys, arguments, function_name)
  local main = script
  if function_name then
    globals.KEYS, globals.ARGV = nil, nil
    main = function() return call_function(script, function_name, keys, arguments) end
  else
    globals.KEYS, globals.ARGV = keys, arguments
  end
  listing, callbacks, command = nil, nil, builtins.command
  local ok, result = xpcall(main, note_line)
  globals.KEYS, globals.ARGV = nil, nil
  if ok then return true, result end
  result = caught(result)
  if type(result) ~= "table" then return false, "ERR " .. tostring(result) end
  result = rawget(result, "err")
  return false, type(result) == "string" and result or "ERR unknown error"
end

return globals._G, run
