#include "base/mutation.h"

namespace ftnat {

[[gnu::weak]] bool is_mutation_enabled(std::string_view /*name*/) { return false; }

}  // namespace ftnat
