#include "tests/mutants/mutant_switch.h"

#include <cstdlib>
#include <stdexcept>
#include <string>
#include <utility>

namespace ftnat::mutants {
namespace {

// Returns a copy of `name` that has static storage.
std::string_view find_mutant(std::string_view name) {
  if (name.empty() || name == "none") return {};
  for (const std::string_view known_name : {FTNAT_MUTANT_NAMES}) {
    if (name == known_name) return known_name;
  }
  throw std::invalid_argument("tests/mutants has no mutant named " + std::string(name));
}

std::string_view read_environment() {
  const char* const name = std::getenv("FTNAT_MUTATION");
  return find_mutant(name == nullptr ? "" : name);
}

}  // namespace

std::string_view enabled_name = read_environment();

ScopedMutant::ScopedMutant(std::string_view name)
    : previous_name_(std::exchange(enabled_name, find_mutant(name))) {}

}  // namespace ftnat::mutants
