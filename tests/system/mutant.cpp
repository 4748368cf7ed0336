// Linked with the whole program, this gives an ftnat that breaks the rule named in FTNAT_MUTATION.
#include <cstdlib>

#include "base/mutation.h"

bool ftnat::is_mutation_enabled(std::string_view name) {
  static const char* const enabled_name = std::getenv("FTNAT_MUTATION");
  return enabled_name != nullptr && name == enabled_name;
}
