#include "tests/simulation/simulated_stream.h"

namespace ftnat::simulation {
namespace {

constexpr MonotonicNs kRetransmissionTimeoutNs = 200 * kMillisecondNs;
constexpr MonotonicNs kMaxRetryNs = 30 * kMillisecondNs;  // A stream resumes this soon after its link heals.

}  // namespace

void SimulatedStream::send(Message message) {
  MonotonicNs delay_ns = link_.draw_delay_ns(scheduler_, base_delay_ns_);
  ++segment_counts_.sent_count;
  if (link_.long_loss_percent != 0 && message.size() > 1000 &&
      scheduler_.draw_percent(link_.long_loss_percent)) {
    ++segment_counts_.lost_count;
    delay_ns += kMillisecondNs;
  }
  unread_bytes_ += message.size();
  in_flight_.push_back({std::move(message), scheduler_.get_time_ns() + delay_ns});
  if (in_flight_.size() == 1) schedule_delivery(delay_ns);
}

std::optional<Message> SimulatedStream::receive() {
  if (arrived_.empty()) return std::nullopt;
  Message message = std::move(arrived_.front());
  arrived_.pop_front();
  unread_bytes_ -= message.size();
  return message;
}

void SimulatedStream::schedule_delivery(MonotonicNs delay_ns) {
  scheduler_.schedule(delay_ns, [this, owner = shared_from_this()] {
    while (!in_flight_.empty() && !is_receiver_closed_) {
      if (const MonotonicNs retry_ns = advance_first_message(); retry_ns != 0)
        return schedule_delivery(retry_ns);
      arrived_.push_back(std::move(in_flight_.front().message));
      in_flight_.pop_front();
      transit_end_ns_.reset();
      on_arrival_();
    }
  });
}

MonotonicNs SimulatedStream::advance_first_message() {
  const MonotonicNs now_ns = scheduler_.get_time_ns();
  const auto& [message, arrival_ns] = in_flight_.front();
  if (now_ns < arrival_ns) return arrival_ns - now_ns;
  if (link_.is_cut || link_.is_stream_stalled || (is_bulk_ && link_.is_bulk_stalled) ||
      message.size() > link_.max_message_bytes)
    return scheduler_.draw_scale(kMillisecondNs / 4, kMaxRetryNs);
  if (!transit_end_ns_) {
    transit_end_ns_ = now_ns + message.size() * link_.byte_ns;
    // From a fast retransmission to a retransmission timeout.
    while (scheduler_.draw_percent(link_.loss_percent))
      *transit_end_ns_ += scheduler_.draw_scale(kMillisecondNs, kRetransmissionTimeoutNs);
  }
  const bool is_healed = link_.loss_percent == 0 && link_.byte_ns == 0;
  return is_healed ? 0 : std::clamp<MonotonicNs>(*transit_end_ns_ - now_ns, 0, kMaxRetryNs);
}

}  // namespace ftnat::simulation
