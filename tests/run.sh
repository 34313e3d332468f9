#!/usr/bin/env bash
# Usage: tests/run.sh PACKAGE...
# Runs the tests of the packages in three stages, which docs/testing.md describes. A failure does not stop later stages.
# shellcheck disable=SC2329 # The loop at the end and xargs call the functions by name.
set -euo pipefail
cd "$(dirname "$0")/.."

cpu_count=$(nproc)
if ((cpu_count >= 16)); then
  # The other packages of the cluster stage get a quarter of the CPUs.
  timeout=30m package_job_count=8 parallel_test_count=$((cpu_count * 3 / 4)) background_stage=isolated
else
  timeout=3h package_job_count=1 parallel_test_count=$cpu_count background_stage=cluster
fi
isolated_job_count=$((cpu_count < 10 ? 1 : cpu_count / 5))
# `make lint` runs go vet.
go_test=(go test -vet=off -timeout "$timeout")
binary_directory=$(mktemp -d)
trap 'rm -rf "$binary_directory"' EXIT
status=0

# Prints the tests of tests/endtoend whose first statement does not make them parallel.
list_serial_tests() {
  awk '/^func Test.*\(t \*testing.T\)/ {
    name = $2; sub(/\(.*/, "", name)
    if ($0 ~ /\{$/) getline
    if ($0 !~ /t\.Parallel\(\)/) print name
  }' tests/endtoend/*_test.go
}

# Runs the test $2 of the package directory $1 in a process of its own.
run_isolated_test() {
  local output start_seconds=$SECONDS
  if output=$(cd "$1" && "$binary_directory/${1##*/}.test" -test.v -test.paniconexit0 -test.timeout "$timeout" -test.run "^$2\$" 2>&1); then
    printf 'ok  \t%s %s\t%ds\n' "$1" "$2" $((SECONDS - start_seconds))
    grep 'tests are skipped' <<<"$output" || true
  else
    printf '%s\nFAIL\t%s %s\t%ds\n' "$output" "$1" "$2" $((SECONDS - start_seconds))
    return 1
  fi
}

run_unit_stage() {
  ((${#unit_packages[@]} == 0)) || "${go_test[@]}" "${unit_packages[@]}"
}

run_isolated_stage() {
  local package names jobs=""
  ((${#isolated_packages[@]} > 0)) || return 0
  "${go_test[@]}" -c -o "$binary_directory/" "${isolated_packages[@]}" || return
  for package in "${isolated_packages[@]}"; do
    names=$(cd "$package" && "$binary_directory/${package##*/}.test" -test.list '^(Test|Fuzz|Example)') || { echo "$names"; return 1; }
    [[ $package != ./tests/endtoend ]] || names=$(grep -E "$serial_pattern" <<<"$names")
    jobs+=$(awk -v package="$package" '{ print package, $0 }' <<<"$names")$'\n'
  done
  export -f run_isolated_test
  export binary_directory timeout
  xargs -P "$isolated_job_count" -L 1 bash -c 'run_isolated_test "$@"' bash <<<"$jobs"
}

# No result is cached, because Go does not know the sources of the nodes that these tests build.
run_cluster_stage() {
  local package
  for package in "${cluster_packages[@]}"; do
    if [[ $package == ./tests/endtoend ]]; then printf -- "-skip '%s' " "$serial_pattern"; fi
    echo "$package"
  done | xargs --no-run-if-empty -P "$package_job_count" -L 1 "${go_test[@]}" -count 1 -parallel "$parallel_test_count"
}

serial_pattern="^($(list_serial_tests | paste -s -d '|'))\$"
background_process="" background_packages=() unit_packages=() isolated_packages=() cluster_packages=()
packages=$(go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}' "$@")
module=$(go list -m)
# The packages with the longest tests come first in their stages.
for package in ${packages//"$module"/.}; do
  case $package in
    ./internal/replica/engine | ./internal/testing/simulator | ./internal/testing/simulator/schedules) background_packages+=("$package") ;;
    ./tests/promisecheck) isolated_packages=("$package" "${isolated_packages[@]}") ;;
    ./cmd/freight) isolated_packages+=("$package") ;;
    ./tests/endtoend) isolated_packages=("$package" "${isolated_packages[@]}") cluster_packages=("$package" "${cluster_packages[@]}") ;;
    ./tests/*) cluster_packages+=("$package") ;;
    *) unit_packages+=("$package") ;;
  esac
done

for stage in unit isolated cluster; do
  start_seconds=$SECONDS result=passed
  if [[ $stage == "$background_stage" && ${#background_packages[@]} -gt 0 ]]; then
    # These long packages do not depend on the real clock, so they run on the CPU time that the clusters leave.
    chrt --idle 0 "${go_test[@]}" "${background_packages[@]}" &
    background_process=$!
  fi
  "run_${stage}_stage" || status=1 result=failed
  echo "The $stage stage has $result in $((SECONDS - start_seconds)) s."
done
[[ -z $background_process ]] || wait "$background_process" || status=1
((status == 0)) && result=passed || result=FAILED
echo "The tests have $result in $SECONDS s."
exit "$status"
