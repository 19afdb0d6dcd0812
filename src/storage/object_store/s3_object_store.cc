#include "storage/object_store/s3_object_store.h"

#include <algorithm>
#include <atomic>
#include <functional>
#include <random>
#include <thread>

#include "storage/object_store/s3_responses.h"
#include "storage/object_store/s3_signature.h"

namespace storylog {
namespace s3 {
namespace {

constexpr int kMaxFailureCount = 3;
constexpr Duration kFirstRetryDelay = 200ms;
constexpr Duration kMaxRetryDelay = 3200ms;
constexpr uint64_t kMaxDocumentBytes = 4 * kMiB;
constexpr size_t kMaxPageKeyCount = 1000;
constexpr size_t kMaxListingPageCount = 10'000;

// Returns whether a response is the success that its request expects.
using ResponseCheck = std::function<bool(HttpResponse&)>;

// A status of 2xx gets here with an error document or a malformed body, which S3 can send after the status line.
bool is_transient_failure(unsigned status, std::string_view error_code) {
  return status < 300 || status >= 500 || status == 408 || error_code == "RequestTimeout" ||
         error_code == "RequestTimeTooSkewed" || error_code == "XAmzContentSHA256Mismatch" ||
         error_code == "OperationAborted";
}

bool is_successful_put(HttpResponse& response) {
  return response.status == 200 && response.body.empty() && response.headers.contains("etag");
}

bool is_throttled(unsigned status, std::string_view error_code) { return status == 429 || error_code == "SlowDown"; }

// The delay doubles with each attempt. Its random half keeps the mergers' threads from retrying together.
Duration draw_retry_delay(int attempt_index) {
  thread_local std::minstd_rand generator{std::random_device()()};
  const Duration limit = std::min(kFirstRetryDelay * (1 << std::min(attempt_index, 10)), kMaxRetryDelay);
  return Duration(std::uniform_int_distribution(limit.count() / 2, limit.count())(generator));
}

struct AttemptFailure {
  Error error;
  bool is_transient = true;
  bool is_throttled = false;
  Duration retry_after{};
};

ErrorCode convert_error_code(unsigned status, std::string_view error_code) {
  if (status == 404 && error_code == "NoSuchKey") return ErrorCode::kNotFound;
  if (status == 416 && error_code == "InvalidRange") return ErrorCode::kDataLoss;
  return ErrorCode::kUnavailable;
}

class S3ObjectStore final : public ObjectStore {
 public:
  S3ObjectStore(S3Options options, std::unique_ptr<HttpClient> client, const std::string& bucket)
      : options_(std::move(options)),
        client_(std::move(client)),
        bucket_path_(options_.is_virtual_hosted ? "/" : "/" + bucket + "/") {}

  Result<void> put_object(const std::string& key, std::string_view content) override {
    return execute_request({.method = "PUT",
                            .path = bucket_path_ + key,
                            .headers = {{"content-md5", compute_content_md5(content)}},
                            .body = content},
                           0, is_successful_put);
  }

  Result<void> put_streamed_object(const std::string& key, const StreamedContent& content) override {
    const Result<HttpHeaders> headers = compute_digest_headers(content);
    if (!headers) return headers.error();
    return execute_request(
        {.method = "PUT", .path = bucket_path_ + key, .headers = *headers, .streamed_body = &content}, 0,
        is_successful_put);
  }

  uint64_t get_abandoned_put_count() const override { return abandoned_put_count_; }

  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) override {
    // HTTP cannot express an empty range.
    const std::string range = fmt::format("bytes={}-{}", offset, offset + std::max<uint64_t>(size_bytes, 1) - 1);
    std::string content;
    const Result<void> result =
        execute_request({.method = "GET", .path = bucket_path_ + key, .headers = {{"range", range}}}, size_bytes,
                        [&](HttpResponse& response) {
                          if (response.status == 200 && response.headers["content-length"] == "0")
                            return true;  // An empty object.
                          const bool is_range =
                              response.status == 206 && response.headers["content-range"].starts_with(fmt::format(
                                                            "bytes {}-{}/", offset, offset + response.body.size() - 1));
                          if (is_range) content = std::move(response.body);
                          return is_range;
                        });
    if (!result && result.error().code != ErrorCode::kDataLoss) return result.error();
    if (content.size() < size_bytes) {
      return make_error(ErrorCode::kDataLoss, "object key={} ends before offset={}", key, offset + size_bytes);
    }
    content.resize(size_bytes);
    return content;
  }

  Result<void> delete_object(const std::string& key) override {
    Result<void> result =
        execute_request({.method = "DELETE", .path = bucket_path_ + key}, 0, [](HttpResponse& response) {
          return (response.status == 200 || response.status == 204) && response.body.empty();
        });
    if (!result && result.error().code == ErrorCode::kNotFound) return {};
    return result;
  }

  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override {
    return list_pages(prefix, "delimiter=%2F&");
  }
  Result<std::vector<ObjectInfo>> list_tree(const std::string& prefix) override { return list_pages(prefix, ""); }

  Result<std::vector<ObjectInfo>> list_range(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    return list_pages(prefix, "", start_after, max_count);
  }

  Result<std::vector<std::string>> list_subdirectories(const std::string& prefix) override {
    std::vector<std::string> prefixes;
    if (auto listed = list_pages(prefix, "delimiter=%2F&", {}, SIZE_MAX, &prefixes); !listed) return listed.error();
    std::vector<std::string> names;
    for (const std::string& path : prefixes) {
      if (path.size() > prefix.size()) names.push_back(path.substr(prefix.size(), path.size() - prefix.size() - 1));
    }
    return sort_distinct_names(std::move(names));
  }

 private:
  Result<std::vector<ObjectInfo>> list_pages(const std::string& prefix, std::string_view delimiter_parameter,
                                             const std::string& start_after = {}, size_t max_count = SIZE_MAX,
                                             std::vector<std::string>* common_prefixes = nullptr) {
    // The signature needs the parameters in alphabetical order.
    const std::string count_parameter = max_count < kMaxPageKeyCount ? fmt::format("max-keys={}&", max_count) : "";
    const std::string start_parameter = start_after.empty() ? "" : "&start-after=" + encode_query_value(start_after);
    std::vector<ObjectInfo> objects;
    std::string token_parameter;
    for (size_t page_index = 0; page_index < kMaxListingPageCount; ++page_index) {
      const std::string query = fmt::format("{}{}list-type=2&{}prefix={}{}", token_parameter, delimiter_parameter,
                                            count_parameter, encode_query_value(prefix), start_parameter);
      std::optional<ListingPage> page;
      const Result<void> result =
          execute_request({.method = "GET", .path = bucket_path_, .query = query}, 0, [&page](HttpResponse& response) {
            if (response.status == 200) page = parse_listing_page(response.body);
            return page.has_value();
          });
      if (!result) return Error{ErrorCode::kUnavailable, result.error().message};
      objects.insert(objects.end(), page->objects.begin(), page->objects.end());
      if (common_prefixes != nullptr) std::ranges::move(page->common_prefixes, std::back_inserter(*common_prefixes));
      if (objects.size() >= max_count) objects.resize(max_count);
      if (objects.size() == max_count || page->continuation_token.empty()) return objects;
      token_parameter = fmt::format("continuation-token={}&", encode_query_value(page->continuation_token));
    }
    return make_error(ErrorCode::kUnavailable, "listing of prefix={} exceeds {} pages", prefix, kMaxListingPageCount);
  }

  Result<void> execute_request(HttpRequest request, uint64_t response_bytes, const ResponseCheck& is_success) {
    request.headers["host"] = client_->get_authority();
    const Duration timeout =
        options_.timeout + std::chrono::seconds((request.get_body_bytes() + response_bytes) / kMiB);
    const auto throttling_deadline = std::chrono::steady_clock::now() + options_.timeout;
    for (int attempt_index = 0, failure_count = 0;; ++attempt_index) {
      const Result<void, AttemptFailure> result = attempt_request(request, response_bytes, timeout, is_success);
      if (result) return {};
      const AttemptFailure& failure = result.error();
      const Duration delay = std::max(draw_retry_delay(attempt_index), failure.retry_after);
      const bool should_retry = failure.is_throttled ? std::chrono::steady_clock::now() + delay < throttling_deadline
                                                     : failure.is_transient && ++failure_count < kMaxFailureCount;
      if (!should_retry) {
        return make_error(failure.error.code, "S3 {} {}{} failed: {}", request.method, client_->get_authority(),
                          request.path, failure.error.message);
      }
      if (request.method == "PUT" && !failure.is_throttled) ++abandoned_put_count_;
      std::this_thread::sleep_for(delay);
    }
  }

  Result<void, AttemptFailure> attempt_request(const HttpRequest& request, uint64_t response_bytes, Duration timeout,
                                               const ResponseCheck& is_success) {
    // A credentials file is briefly empty or incomplete while it is rewritten in place.
    const Result<Credentials> credentials = load_credentials(options_);
    if (!credentials) return AttemptFailure{{ErrorCode::kUnavailable, credentials.error().message}};
    const Timestamp server_time = std::chrono::system_clock::now() + server_clock_offset_.load();
    Result<HttpResponse> response = client_->send_request(
        sign_request(request, *credentials, options_.region, server_time), response_bytes + kMaxDocumentBytes, timeout);
    if (!response) return AttemptFailure{response.error()};
    if (request.method == "PUT" && response->was_request_repeated) ++abandoned_put_count_;
    if (is_success(*response)) return {};
    update_clock_offset(response->headers["date"]);
    const unsigned status = response->status;
    const std::string error_code = parse_error_code(response->body);
    AttemptFailure failure{
        make_error(convert_error_code(status, error_code), "status={} code={:?}", status, error_code),
        is_transient_failure(status, error_code), is_throttled(status, error_code)};
    if (failure.is_throttled) failure.retry_after = parse_retry_after(response->headers["retry-after"]);
    if (status == 400 || status == 403) failure.is_transient |= have_credentials_changed(*credentials);
    return failure;
  }

  bool have_credentials_changed(const Credentials& used_credentials) const {
    const Result<Credentials> credentials = load_credentials(options_);
    return !credentials || *credentials != used_credentials;
  }

  // S3 rejects a signature whose time is 15 minutes from its own, and this host's wall clock may be wrong.
  void update_clock_offset(const std::string& http_date) {
    const std::optional<Timestamp> server_time = parse_http_date(http_date);
    if (server_time) server_clock_offset_ = *server_time - std::chrono::system_clock::now();
  }

  const S3Options options_;
  const std::unique_ptr<HttpClient> client_;
  const std::string bucket_path_;
  std::atomic<Duration> server_clock_offset_{};
  std::atomic<uint64_t> abandoned_put_count_ = 0;
};

}  // namespace
}  // namespace s3

Result<std::unique_ptr<ObjectStore>> create_s3_object_store(const S3Options& options, const std::string& endpoint,
                                                            const std::string& bucket) {
  if (bucket.size() < 3 || bucket.size() > 63 ||
      bucket.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "S3 bucket={:?} must be 3-63 lowercase letters, digits, '.' and '-'",
                      bucket);
  }
  Result<s3::Endpoint> parsed = s3::parse_endpoint(endpoint);
  if (parsed && options.is_virtual_hosted) parsed = s3::make_bucket_endpoint(*parsed, bucket);
  if (!parsed) return parsed.error();
  Result<std::unique_ptr<s3::HttpClient>> client = s3::create_http_client(*parsed, options.ca_file);
  if (!client) return client.error();
  return std::make_unique<s3::S3ObjectStore>(options, std::move(*client), bucket);
}

}  // namespace storylog
