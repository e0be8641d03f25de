-- Arguments: the run's index, the batch size (0 for single requests), and a file of tokens.
local serial, batch_size, tokens = 0, 0, {}
local thread_count = 0

function setup(thread)
  thread:set("thread_index", thread_count)
  thread_count = thread_count + 1
end

function init(arguments)
  serial, batch_size = arguments[1] * 100000000 + thread_index * 10000000, tonumber(arguments[2])
  for token in io.lines(arguments[3]) do tokens[#tokens + 1] = token end
  math.randomseed(os.time() + serial)
  wrk.headers["Content-Type"] = "application/json"
end

local function create_call()
  serial = serial + 1
  local key = string.format("%08x-%04x-4%03x-8%03x-%012x",
    math.random(0, 2 ^ 31), math.random(0, 65535), math.random(0, 4095), math.random(0, 4095), serial)
  local arguments = string.format(
    '{"site":"ames","ticket":"T%d","serial":"%d","owner":"trader1","commodity":"corn","grade":"2","gross":"1"}',
    serial, serial)
  return key, arguments, tokens[math.random(#tokens)]
end

function request()
  if batch_size == 0 then
    local key, arguments, token = create_call()
    wrk.headers["Idempotency-Key"], wrk.headers["Authorization"] = key, "Bearer " .. token
    return wrk.format("POST", "/v1/contracts/grain/transactions/issue_receipt", nil, arguments)
  end
  local items = {}
  for index = 1, batch_size do
    items[index] = string.format(
      '{"contract":"grain","transaction":"issue_receipt","idempotency_key":"%s","arguments":%s,"token":"%s"}',
      create_call())
  end
  wrk.headers["Authorization"] = "Bearer " .. tokens[1]
  return wrk.format("POST", "/v1/batch", nil, "[" .. table.concat(items, ",") .. "]")
end
