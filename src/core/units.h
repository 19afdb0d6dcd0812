#pragma once

#include <chrono>
#include <cstddef>

namespace storylog {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

constexpr size_t kKiB = 1024;
constexpr size_t kMiB = 1024 * kKiB;
constexpr size_t kGiB = 1024 * kMiB;

}  // namespace storylog
