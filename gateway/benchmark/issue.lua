local serial = 0

function init(arguments)
  serial = arguments[1] * 100000000
  wrk.headers["Content-Type"] = "application/json"
end

function request()
  serial = serial + 1
  wrk.headers["Idempotency-Key"] = string.format("ticket-%d", serial)
  local body = string.format(
    '{"site":"ames","ticket":"T%d","serial":"%d","owner":"trader1","commodity":"corn","grade":"2","gross":"1"}',
    serial, serial)
  return wrk.format("POST", "/v1/contracts/grain/transactions/issue_receipt", nil, body)
end
