#include "attach/attachment.h"

namespace ftnat::attach {

std::string_view describe_link(const PathMeasurement& path, Side side) {
  const auto select_text = [side](std::string_view inside_text, std::string_view outside_text) {
    return side == Side::kInside ? inside_text : outside_text;
  };
  const port::Impairment impairment = port::find_impairment(path);
  if (impairment == port::Impairment::kUnmeasured) {
    return select_text("the inside link is not measured, since it has no router or peer to probe",
                       "the outside link is not measured, since it has no router or peer to probe");
  }
  if (path.reference == PathReference::kOnlyPeer) {
    return select_text("probes to the only peer on the inside fail, so the link of either is faulty",
                       "probes to the only peer on the outside fail, so the link of either is faulty");
  }
  if (impairment == port::Impairment::kMtu) {
    return select_text("the inside link has an MTU below inside_mtu",
                       "the outside link has an MTU below outside_mtu");
  }
  if (impairment == port::Impairment::kDelay)
    return select_text("the inside link delays packets", "the outside link delays packets");
  if (path.is_silent()) {
    return select_text("the inside link loses packets, or nothing there answers probes",
                       "the outside link loses packets, or nothing there answers probes");
  }
  return select_text("the inside link loses packets", "the outside link loses packets");
}

}  // namespace ftnat::attach
