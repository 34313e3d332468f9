#!/usr/bin/env bash
# Settles one freight contract with curl alone. docs/clients.md describes the argument and the environment variables.
set -euo pipefail

# The pattern admits only text that needs no escaping in JSON.
contract_id=${1:-}
if [[ $# -ne 1 || ! $contract_id =~ ^[A-Za-z0-9._-]+$ ]]; then
  echo "settle: expected one argument, CONTRACT_ID, of letters, digits, '.', '_' and '-'" >&2
  exit 1
fi

# Calls the method $1 with the request $2, prints the response and leaves it in $response.
call_method() {
  # curl repeats the same request after a connection error and after the statuses 429, 500 and 503.
  local options=(--silent --show-error --max-time 40 --retry 10 --retry-delay 1 --retry-all-errors --write-out 'HTTP %{http_code}')
  if [[ -n ${REPRISE_CA:-} ]]; then
    options+=(--cacert "$REPRISE_CA")
  fi
  local base_url=${REPRISE_URL:-http://127.0.0.1:7400}
  # The token goes through a pipe, because other users can read a command line.
  response=$(printf '%s' "${REPRISE_TOKEN:+Authorization: Bearer $REPRISE_TOKEN}" | curl "${options[@]}" --header @- \
    --header 'Content-Type: application/json' --data "$2" "${base_url%/}/reprise.v1.RepriseService/$1")
  echo "$1: $response"
  [[ $response == *'HTTP 200' ]]
}

# Waits for the transaction $1, and fails if it aborts.
wait_for_commit() {
  call_method Wait '{"id":"'"$1"'"}'
  while [[ $response == *'"status":"open"'* ]]; do
    call_method Wait '{"id":"'"$1"'"}'
  done
  [[ $response == *'"status":"committed"'* ]]
}

# Every ID derives from contract_id, so a second run continues the first one and pays nothing twice.
shipper=shipper-$contract_id
carrier=carrier-$contract_id
call_method Start '{"id":"deposit-'"$contract_id"'","program":"deposit","input":{"account":"'"$shipper"'","amount":500000}}'
wait_for_commit "deposit-$contract_id"
call_method Start '{"id":"'"$contract_id"'","program":"settle","input":{"shipper":"'"$shipper"'","carrier":"'"$carrier"'",
  "lane":"CNSHA-NLRTM","base":90000,"fuel_litres":300,"escrow":160000}}'
call_method Send '{"id":"proof-'"$contract_id"'","name":"proofs","key":"'"$contract_id"'","sender":"'"$carrier"'"}'
wait_for_commit "$contract_id"
call_method Read '{"keys":[{"counter":"accounts","key":"'"$shipper"'"},{"counter":"accounts","key":"'"$carrier"'"}]}'
