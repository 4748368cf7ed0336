// Chooses the key of a KeyRing that a dialer offers to one other end: the one that last worked, and after a
// refusal the next.
#pragma once

#include "peer/handshake.h"

namespace ftnat::peer {

class KeySelector {
 public:
  [[nodiscard]] TlsOptions select_key(TlsOptions options) const {
    options.key_index = key_index_;
    return options;
  }

  // `handshake` has finished. Returns true if its key was refused while another is still untried.
  bool record_handshake(const Handshake& handshake, const KeyRing& ring) {
    const TlsSession& tls = handshake.get_tls_session();
    if (tls.get_state() == TlsSession::State::kEstablished) {
      key_index_ = tls.get_key_index();
      refused_mask_ = 0;
    }
    if (tls.get_state() != TlsSession::State::kWrongKey || !handshake.is_dialer()) return false;
    key_index_ = (tls.get_key_index() + 1) % ring.keys.size();
    refused_mask_ |= 1U << tls.get_key_index();
    return refused_mask_ != (1U << ring.keys.size()) - 1;
  }

 private:
  std::size_t key_index_ = 0;
  unsigned refused_mask_ = 0;  // Since the last success.
};

}  // namespace ftnat::peer
