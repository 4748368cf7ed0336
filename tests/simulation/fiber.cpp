// It uses Boost.Context's bare context switch, since Debian's build of boost::context::fiber does not tell
// the sanitizers of a switch.
#include "tests/simulation/fiber.h"

#include <cxxabi.h>

#include <utility>

#include "base/errors.h"

// Null unless the program has that sanitizer.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {
[[gnu::weak]] void __sanitizer_start_switch_fiber(void** fake_stack, const void* bottom, std::size_t size);
[[gnu::weak]] void __sanitizer_finish_switch_fiber(void* fake_stack, const void** bottom, std::size_t* size);
[[gnu::weak]] void* __tsan_get_current_fiber();
[[gnu::weak]] void* __tsan_create_fiber(unsigned flags);
[[gnu::weak]] void __tsan_destroy_fiber(void* fiber);
[[gnu::weak]] void __tsan_switch_to_fiber(void* fiber, unsigned flags);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace ftnat::simulation {
namespace {

namespace context = boost::context::detail;

constexpr std::size_t kStackBytes = std::size_t{256} << 10;

bool has_address_sanitizer() { return __sanitizer_start_switch_fiber != nullptr; }
bool has_thread_sanitizer() { return __tsan_switch_to_fiber != nullptr; }

}  // namespace

Fiber::Fiber(std::function<void()> body)
    : body_(std::move(body)),
      stack_(new char[kStackBytes]),
      own_stack_{stack_.get(), kStackBytes, has_thread_sanitizer() ? __tsan_create_fiber(0) : nullptr} {
  other_context_ = context::make_fcontext(&stack_[kStackBytes], kStackBytes, [](context::transfer_t caller) {
    Fiber& fiber = *static_cast<Fiber*>(caller.data);
    fiber.other_context_ = caller.fctx;
    if (has_address_sanitizer())
      __sanitizer_finish_switch_fiber(nullptr, &fiber.caller_stack_.bottom, &fiber.caller_stack_.size_bytes);
    try {
      fiber.body_();
    } catch (...) {
      fiber.exception_ = std::current_exception();
    }
    fiber.has_finished_ = true;
    fiber.suspend();
  });
}

Fiber::~Fiber() {
  FTNAT_ASSERT(has_finished_);
  if (has_thread_sanitizer()) __tsan_destroy_fiber(own_stack_.tsan_fiber);
}

void Fiber::resume() {
  auto& thread_state = *reinterpret_cast<ExceptionState*>(abi::__cxa_get_globals());
  if (has_thread_sanitizer()) caller_stack_.tsan_fiber = __tsan_get_current_fiber();
  std::swap(thread_state, exception_state_);
  switch_stack(own_stack_);
  std::swap(thread_state, exception_state_);
  if (exception_) std::rethrow_exception(std::exchange(exception_, nullptr));
}

void Fiber::suspend() { switch_stack(caller_stack_); }

void Fiber::switch_stack(StackInfo& target) {
  void* fake_stack = nullptr;
  if (has_address_sanitizer())
    __sanitizer_start_switch_fiber(has_finished_ ? nullptr : &fake_stack, target.bottom, target.size_bytes);
  if (has_thread_sanitizer()) __tsan_switch_to_fiber(target.tsan_fiber, 0);
  other_context_ = context::jump_fcontext(other_context_, this).fctx;
  if (has_address_sanitizer())
    __sanitizer_finish_switch_fiber(fake_stack, &target.bottom, &target.size_bytes);
}

}  // namespace ftnat::simulation
