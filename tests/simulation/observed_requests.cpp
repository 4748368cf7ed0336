// Lets the checkers see each version of a connection. See --wrap in CMakeLists.txt.
#include "nat/translate/route_request.h"
#include "tests/simulation/task_runner.h"

namespace ftnat::simulation {

decltype(nat::decide_route) decide_real_route asm("__real_" FTNAT_DECIDE_ROUTE_SYMBOL);
decltype(nat::decide_route) decide_observed_route asm("__wrap_" FTNAT_DECIDE_ROUTE_SYMBOL);

nat::Route decide_observed_route(nat::Executor& executor, nat::IdentificationTable& identifications,
                                 const nat::RouteRequest& request, GroupTimeMs now_ms,
                                 std::uint32_t predicted_slot) {
  const nat::Route route = decide_real_route(executor, identifications, request, now_ms, predicted_slot);
  TaskRunner::handle_request_end();
  return route;
}

}  // namespace ftnat::simulation
