#include "storage/object_store/http_client.h"

#include <boost/algorithm/string/case_conv.hpp>

#include <algorithm>
#include <array>
#include <mutex>
#include <optional>
#include <system_error>
#include <vector>

#include "core/format.h"
#include "core/logging.h"
#include "core/units.h"
#include "runtime/linux/host_resolver.h"
#include "storage/download_monitor.h"
#include "storage/object_store/curl_library.h"
#include "tls/openssl.h"

namespace storylog::s3 {
namespace {

constexpr size_t kMaxIdleHandleCount = 256;
constexpr Duration kMaxConnectDuration = 1s;  // While the host has further addresses.
constexpr Duration kMinSlowDownloadDuration = 100ms;
constexpr int64_t kTransferBufferBytes = 256 * kKiB;

// A handle keeps its connection open between requests.
using CurlHandle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;
using CurlList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

struct ResponseBody {
  const CurlLibrary& curl;
  CURL* handle;
  std::string bytes;
  uint64_t max_size_bytes = 0;
};

// Returning less than `size_bytes` ends the transfer with CURLE_WRITE_ERROR.
size_t append_to_body(char* data, size_t /*item_bytes*/, size_t size_bytes, void* context) {
  ResponseBody& body = *static_cast<ResponseBody*>(context);
  if (body.bytes.size() + size_bytes > body.max_size_bytes) return 0;
  if (body.bytes.empty()) {
    curl_off_t content_bytes = 0;  // Becomes -1 if it is unknown.
    body.curl.easy_getinfo(body.handle, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &content_bytes);
    if (content_bytes > 0) body.bytes.reserve(std::min<uint64_t>(content_bytes, body.max_size_bytes));
  }
  body.bytes.append(data, size_bytes);
  return size_bytes;
}

struct RequestBody {
  const StreamedContent* content = nullptr;
  uint64_t offset = 0;  // Of the end of `chunk`.
  Result<std::string> chunk = std::string();
  std::string_view unsent_bytes;  // Of `chunk`.
};

size_t read_from_body(char* data, size_t /*item_bytes*/, size_t max_bytes, void* context) {
  RequestBody& body = *static_cast<RequestBody*>(context);
  if (body.unsent_bytes.empty() && body.offset < body.content->size_bytes) {
    body.chunk = body.content->read_chunk(body.offset);
    if (!body.chunk) return CURL_READFUNC_ABORT;
    body.unsent_bytes = *body.chunk;
    body.offset += body.unsent_bytes.size();
  }
  const size_t size_bytes = body.unsent_bytes.copy(data, max_bytes);
  body.unsent_bytes.remove_prefix(size_bytes);
  return size_bytes;
}

// libcurl calls it to repeat a request on a new connection.
int seek_in_body(void* context, curl_off_t offset, int /*origin*/) {
  RequestBody& body = *static_cast<RequestBody*>(context);
  body = {body.content, static_cast<uint64_t>(offset)};
  return CURL_SEEKFUNC_OK;
}

struct TransferProgress {
  using Clock = std::chrono::steady_clock;

  Duration timeout;
  Clock::time_point deadline = Clock::now() + timeout;
  std::optional<Clock::time_point> download_start;
  curl_off_t downloaded_bytes = 0;
  curl_off_t uploaded_bytes = 0;
};

// libcurl calls it at least once a second. Returning 1 ends the transfer with CURLE_ABORTED_BY_CALLBACK.
int check_progress(void* context, curl_off_t /*download_bytes*/, curl_off_t downloaded_bytes,
                   curl_off_t /*upload_bytes*/, curl_off_t uploaded_bytes) {
  TransferProgress& progress = *static_cast<TransferProgress*>(context);
  const auto now = TransferProgress::Clock::now();
  if (std::exchange(progress.uploaded_bytes, uploaded_bytes) != uploaded_bytes)
    progress.deadline = now + progress.timeout;
  if (std::exchange(progress.downloaded_bytes, downloaded_bytes) != downloaded_bytes) {
    progress.deadline = now + progress.timeout;
    if (!progress.download_start) progress.download_start = now;
    if (now - *progress.download_start >= kMinSlowDownloadDuration) DownloadMonitor::report_slow_progress();
  }
  return now >= progress.deadline ? 1 : 0;
}

// libcurl calls it each time that it is about to send the request.
int count_request(void* context, char* /*peer_address*/, char* /*local_address*/, int /*peer_port*/,
                  int /*local_port*/) {
  ++*static_cast<int*>(context);
  return CURL_PREREQFUNC_OK;
}

Address get_address(const Endpoint& endpoint) {
  return endpoint.authority != endpoint.host ? endpoint.authority
                                             : endpoint.host + (endpoint.uses_tls ? ":443" : ":80");
}

class CurlHttpClient final : public HttpClient {
 public:
  CurlHttpClient(const CurlLibrary& curl, Endpoint endpoint, std::string ca_file)
      : curl_(curl), endpoint_(std::move(endpoint)), ca_file_(std::move(ca_file)) {}

  const std::string& get_authority() const override { return endpoint_.authority; }

  Result<HttpResponse> send_request(const HttpRequest& request, uint64_t max_response_bytes,
                                    Duration timeout) override {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    const Result<std::vector<io::SocketAddress>> addresses = resolver_.wait_for_addresses(timeout);
    if (!addresses) return addresses.error();
    for (size_t index = 0;; ++index) {
      const bool is_last = index + 1 == addresses->size();
      const Duration remaining_time = std::max<Duration>(deadline - std::chrono::steady_clock::now(), 1ms);
      CurlHandle handle = acquire_handle();
      const CurlList resolution = set_host_address(handle.get(), (*addresses)[index]);
      set_timeout(handle.get(), CURLOPT_CONNECTTIMEOUT_MS,
                  is_last ? remaining_time : std::min(remaining_time / 2, kMaxConnectDuration));
      Result<HttpResponse> response = perform_transfer(handle.get(), request, max_response_bytes, remaining_time);
      if (response) {
        const bool is_server_failing = response->status >= 500 || response->status == 429;
        is_server_failing && addresses->size() > 1 ? handle_failure(handle.get(), *addresses, index)
                                                   : release_handle(std::move(handle));
        return response;
      }
      handle_failure(handle.get(), *addresses, index);
      const bool was_sent = get_number(handle.get(), CURLINFO_REQUEST_SIZE) > 0;
      if (was_sent || is_last || std::chrono::steady_clock::now() >= deadline) return response;
    }
  }

 private:
  // libcurl's own resolver would wait for getaddrinfo even after the timeout. The result must outlive the transfer.
  CurlList set_host_address(CURL* handle, const io::SocketAddress& address) const {
    CurlList list(nullptr, curl_.slist_free_all);
    if (resolver_.is_numeric()) return list;
    const Address target = io::join_address(io::split_address(address));
    list.reset(curl_.slist_append(
        nullptr, fmt::format("{}:{}", get_address(endpoint_), target.substr(0, target.rfind(':'))).c_str()));
    set_option(handle, CURLOPT_RESOLVE, list.get());
    return list;
  }

  // Makes the next attempt open a connection to another address. A reused connection ignores `chosen_index`.
  void handle_failure(CURL* handle, const std::vector<io::SocketAddress>& addresses, size_t chosen_index) {
    const char* peer = nullptr;
    curl_.easy_getinfo(handle, CURLINFO_PRIMARY_IP, &peer);
    const auto address = std::ranges::find_if(addresses, [peer](const io::SocketAddress& candidate) {
      return peer != nullptr && io::split_address(candidate).host == peer;
    });
    resolver_.mark_failed(address != addresses.end() ? *address : addresses[chosen_index]);
    const std::lock_guard lock(mutex_);
    idle_handles_.clear();
  }

  void release_handle(CurlHandle handle) {
    curl_.easy_reset(handle.get());
    const std::lock_guard lock(mutex_);
    if (idle_handles_.size() < kMaxIdleHandleCount) idle_handles_.push_back(std::move(handle));
  }

  CurlHandle acquire_handle() {
    const std::lock_guard lock(mutex_);
    if (idle_handles_.empty()) return {curl_.easy_init(), curl_.easy_cleanup};
    CurlHandle handle = std::move(idle_handles_.back());
    idle_handles_.pop_back();
    return handle;
  }

  template <typename Value>
  void set_option(CURL* handle, CURLoption option, Value value) const {
    const CURLcode code = curl_.easy_setopt(handle, option, value);
    STORYLOG_CHECK(code == CURLE_OK, "libcurl option={}: {}", static_cast<int>(option), curl_.easy_strerror(code));
  }

  void set_timeout(CURL* handle, CURLoption option, Duration timeout) const {
    set_option(handle, option, std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
  }

  void set_connection_options(CURL* handle) const {
    set_option(handle, CURLOPT_PROXY, "");  // Otherwise variables such as https_proxy would apply.
    set_option(handle, CURLOPT_NOSIGNAL, int64_t{1});
    set_option(handle, CURLOPT_HTTP_VERSION, int64_t{CURL_HTTP_VERSION_1_1});
    set_option(handle, CURLOPT_BUFFERSIZE, kTransferBufferBytes);
    set_option(handle, CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferBytes);
    if (ca_file_.empty()) return;
    set_option(handle, CURLOPT_CAINFO, ca_file_.c_str());
    set_option(handle, CURLOPT_CAPATH, nullptr);
  }

  CurlList make_header_list(const HttpHeaders& headers) const {
    // An empty value suppresses a default header.
    CurlList list(curl_.slist_append(nullptr, "Content-Type:"), curl_.slist_free_all);
    for (const auto& [name, value] : headers) {
      STORYLOG_CHECK(curl_.slist_append(list.get(), fmt::format("{}: {}", name, value).c_str()) != nullptr);
    }
    return list;
  }

  Result<HttpResponse> perform_transfer(CURL* handle, const HttpRequest& request, uint64_t max_response_bytes,
                                        Duration timeout) const {
    const std::string url = fmt::format("{}://{}{}{}{}", endpoint_.uses_tls ? "https" : "http", endpoint_.authority,
                                        request.path, request.query.empty() ? "" : "?", request.query);
    const CurlList headers = make_header_list(request.headers);
    ResponseBody body{.curl = curl_, .handle = handle, .max_size_bytes = max_response_bytes};
    std::array<char, CURL_ERROR_SIZE> error_text{};
    TransferProgress progress{timeout};
    int request_count = 0;
    set_connection_options(handle);
    set_option(handle, CURLOPT_PREREQFUNCTION, count_request);
    set_option(handle, CURLOPT_PREREQDATA, &request_count);
    set_option(handle, CURLOPT_NOPROGRESS, int64_t{0});
    set_option(handle, CURLOPT_XFERINFOFUNCTION, check_progress);
    set_option(handle, CURLOPT_XFERINFODATA, &progress);
    set_option(handle, CURLOPT_URL, url.c_str());
    set_option(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
    set_option(handle, CURLOPT_HTTPHEADER, headers.get());
    set_option(handle, CURLOPT_WRITEFUNCTION, append_to_body);
    set_option(handle, CURLOPT_WRITEDATA, &body);
    set_option(handle, CURLOPT_ERRORBUFFER, error_text.data());
    RequestBody request_body{request.streamed_body};
    if (request.streamed_body != nullptr) {
      set_option(handle, CURLOPT_UPLOAD, int64_t{1});
      set_option(handle, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request.get_body_bytes()));
      set_option(handle, CURLOPT_READFUNCTION, read_from_body);
      set_option(handle, CURLOPT_READDATA, &request_body);
      set_option(handle, CURLOPT_SEEKFUNCTION, seek_in_body);
      set_option(handle, CURLOPT_SEEKDATA, &request_body);
    } else if (request.method == "PUT" || !request.body.empty()) {
      set_option(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
      set_option(handle, CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
    }
    if (const CURLcode code = curl_.easy_perform(handle); code != CURLE_OK) {
      if (!request_body.chunk) return Error{ErrorCode::kUnavailable, request_body.chunk.error().message};
      if (code == CURLE_ABORTED_BY_CALLBACK)
        return make_error(ErrorCode::kUnavailable, "timeout: no byte was transferred for {}", timeout);
      return make_error(ErrorCode::kUnavailable, "{}: {}", describe_failure(handle, code), error_text.data());
    }
    HttpResponse response{static_cast<unsigned>(get_number(handle, CURLINFO_RESPONSE_CODE)), {}, std::move(body.bytes)};
    response.was_request_repeated = request_count > 1;
    for (curl_header* header = nullptr;
         (header = curl_.easy_nextheader(handle, CURLH_HEADER, -1, header)) != nullptr;) {
      response.headers[boost::to_lower_copy(std::string(header->name))] = header->value;
    }
    return response;
  }

  int64_t get_number(CURL* handle, CURLINFO name) const {
    int64_t number = 0;
    curl_.easy_getinfo(handle, name, &number);
    return number;
  }

  std::string describe_failure(CURL* handle, CURLcode code) const {
    if (code == CURLE_OPERATION_TIMEDOUT) return "timeout";
    if (code == CURLE_PEER_FAILED_VERIFICATION) return "certificate verify failed";
    if (code == CURLE_WRITE_ERROR) return "the response is too large";
    if (code != CURLE_COULDNT_CONNECT) return curl_.easy_strerror(code);
    return std::generic_category().message(static_cast<int>(get_number(handle, CURLINFO_OS_ERRNO)));
  }

  const CurlLibrary curl_;
  const Endpoint endpoint_;
  const std::string ca_file_;
  io::HostResolver resolver_{get_address(endpoint_)};
  std::mutex mutex_;
  std::vector<CurlHandle> idle_handles_;
};

// libcurl would report an unusable file only with each request.
Result<void> validate_ca_file(const std::string& path) {
  const std::unique_ptr<X509_STORE, decltype(&X509_STORE_free)> store(X509_STORE_new(), X509_STORE_free);
  if (X509_STORE_load_file(store.get(), path.c_str()) == 1) return {};
  return make_error(ErrorCode::kInvalidArgument, "cannot load ca_file={:?}: {}", path, tls::take_error_reason());
}

}  // namespace

Result<std::unique_ptr<HttpClient>> create_http_client(const Endpoint& endpoint, const std::string& ca_file) {
  const Result<CurlLibrary>& curl = load_curl_library();
  if (!curl) return curl.error();
  if (endpoint.uses_tls && !ca_file.empty()) {
    if (auto valid = validate_ca_file(ca_file); !valid) return valid.error();
  }
  return std::make_unique<CurlHttpClient>(*curl, endpoint, ca_file);
}

}  // namespace storylog::s3
