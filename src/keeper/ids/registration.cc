#include "keeper/ids/registration.h"

#include "core/bytes.h"

namespace storylog::keeper {

std::string encode_registration(const Registration& registration, std::span<const IdFingerprint> fingerprints) {
  static_assert(sizeof(Registration) == 32);
  return std::string(view_bytes(registration)).append(view_array(fingerprints));
}

Result<RegisteredIds> parse_registration(std::string_view body) {
  if (body.size() <= sizeof(Registration) || (body.size() - sizeof(Registration)) % sizeof(IdFingerprint) != 0)
    return make_error(ErrorCode::kDataLoss, "a registration is truncated at {} bytes", body.size());
  return RegisteredIds{load_value<Registration>(body.data()),
                       load_array<IdFingerprint>(body.substr(sizeof(Registration)))};
}

}  // namespace storylog::keeper
