#include "storage/object_store/s3_object_store.h"

#include <atomic>
#include <ctime>
#include <functional>
#include <thread>

#include "storage/object_store/s3_responses.h"
#include "storage/object_store/s3_signature.h"

namespace storylog {
namespace s3 {
namespace {

constexpr int kMaxAttemptCount = 3;
constexpr Duration kRetryDelay = 100ms;
constexpr uint64_t kMaxDocumentBytes = 4 * kMiB;
constexpr size_t kMaxListingPageCount = 10'000;

// Returns whether a response is the success that its request expects.
using ResponseCheck = std::function<bool(HttpResponse&)>;

// A status of 2xx gets here with an error document or a malformed body, which S3 can send after the status line.
bool is_transient_failure(unsigned status, std::string_view error_code) {
  return status < 300 || status >= 500 || status == 408 || status == 429 || error_code == "RequestTimeout" ||
         error_code == "RequestTimeTooSkewed" || error_code == "XAmzContentSHA256Mismatch" ||
         error_code == "OperationAborted";
}

ErrorCode convert_error_code(unsigned status, std::string_view error_code) {
  if (status == 404 && error_code == "NoSuchKey") return ErrorCode::kNotFound;
  if (status == 416 && error_code == "InvalidRange") return ErrorCode::kDataLoss;
  return ErrorCode::kUnavailable;
}

class S3ObjectStore final : public ObjectStore {
 public:
  S3ObjectStore(S3Options options, std::unique_ptr<HttpClient> client, const std::string& bucket)
      : options_(std::move(options)), client_(std::move(client)), bucket_path_("/" + bucket + "/") {}

  Result<void> put_object(const std::string& key, std::string_view content) override {
    return execute_request(
        {.method = "PUT", .path = bucket_path_ + key, .body = content}, 0, [](HttpResponse& response) {
          return response.status == 200 && response.body.empty() && response.headers.contains("etag");
        });
  }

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
    std::vector<ObjectInfo> objects;
    std::string token_parameter;
    for (size_t page_index = 0; page_index < kMaxListingPageCount; ++page_index) {
      const std::string query =
          fmt::format("{}delimiter=%2F&list-type=2&prefix={}", token_parameter, encode_query_value(prefix));
      std::optional<ListingPage> page;
      const Result<void> result =
          execute_request({.method = "GET", .path = bucket_path_, .query = query}, 0, [&page](HttpResponse& response) {
            if (response.status == 200) page = parse_listing_page(response.body);
            return page.has_value();
          });
      if (!result) return Error{ErrorCode::kUnavailable, result.error().message};
      objects.insert(objects.end(), page->objects.begin(), page->objects.end());
      if (page->continuation_token.empty()) return objects;
      token_parameter = fmt::format("continuation-token={}&", encode_query_value(page->continuation_token));
    }
    return make_error(ErrorCode::kUnavailable, "listing of prefix={} exceeds {} pages", prefix, kMaxListingPageCount);
  }

 private:
  Result<void> execute_request(HttpRequest request, uint64_t response_bytes, const ResponseCheck& is_success) {
    request.headers["host"] = client_->get_authority();
    const Duration timeout = options_.timeout + std::chrono::seconds((request.body.size() + response_bytes) / kMiB);
    Error error;
    for (int attempt_index = 0; attempt_index < kMaxAttemptCount; ++attempt_index) {
      std::this_thread::sleep_for(kRetryDelay * attempt_index * attempt_index);
      const Timestamp server_time = std::chrono::system_clock::now() + server_clock_offset_.load();
      Result<HttpResponse> response = client_->send_request(sign_request(request, options_, server_time),
                                                            response_bytes + kMaxDocumentBytes, timeout);
      if (!response) {
        error = response.error();
        continue;
      }
      if (is_success(*response)) return {};
      update_clock_offset(response->headers["date"]);
      const std::string error_code = parse_error_code(response->body);
      error = make_error(convert_error_code(response->status, error_code), "status={} code={:?}", response->status,
                         error_code);
      if (!is_transient_failure(response->status, error_code)) break;
    }
    return make_error(error.code, "S3 {} {}{} failed: {}", request.method, client_->get_authority(), request.path,
                      error.message);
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
  Result<std::unique_ptr<s3::HttpClient>> client = s3::create_http_client(endpoint, options.ca_file);
  if (!client) return client.error();
  return std::make_unique<s3::S3ObjectStore>(options, std::move(*client), bucket);
}

}  // namespace storylog
