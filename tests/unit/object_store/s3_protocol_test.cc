// Responses that MinIO does not produce on demand, from a scripted server.
#include <cstdlib>
#include <fstream>
#include <thread>

#include "storage/download_monitor.h"
#include "storage/object_store/s3_object_store.h"
#include "storage/object_store/s3_responses.h"
#include "unit/object_store/store_fixture.h"

namespace storylog {
namespace {

using enum ErrorCode;
using testing::HasSubstr;

std::string make_response(int status, std::string_view body, std::string_view headers = "") {
  return fmt::format("HTTP/1.1 {} Reason\r\nContent-Length: {}\r\n{}\r\n{}", status, body.size(), headers, body);
}

std::string make_error_response(int status, std::string_view code, std::string_view headers = "") {
  return make_response(status, fmt::format("<Error><Code>{}</Code><Message>test-access-key</Message></Error>", code),
                       headers);
}

std::string format_profile(std::string_view name, std::string_view session_token) {
  return fmt::format("[{}]\naws_access_key_id = id\naws_secret_access_key = hidden\naws_session_token = {}\n", name,
                     session_token);
}

constexpr const char* kEtagHeader = "ETag: \"1\"\r\n";

class S3ProtocolTest : public StoreFixture {
 protected:
  void TearDown() override { stop_server(); }

  // Answers requests, which must have no body, with `responses` in order, and then repeats the last.
  // An empty one closes the first connection.
  void start_server(const std::vector<std::string>& responses) {
    listener_ = *runtime_.get_network().listen("127.0.0.1:0", [this, responses](std::unique_ptr<Connection> accepted) {
      Connection& connection = *connections_.emplace_back(std::move(accepted));
      const auto handle_data = [this, responses, &connection, request = std::string()](std::string_view bytes) mutable {
        if (!request.append(bytes).ends_with("\r\n\r\n")) return;
        if (on_request_) on_request_();
        const std::string& response = responses[std::min(requests_.size(), responses.size() - 1)];
        connection.write(response, {});
        if (response.empty()) runtime_.post_task([this] { connections_.front().reset(); });
        requests_.push_back(std::exchange(request, ""));
      };
      connection.set_handlers({nullptr, handle_data, [](const Error&) {}});
    });
    store_ = *create_s3_object_store(options_.s3, "http://" + listener_->get_address(), "bucket");
    thread_ = std::thread([this] { runtime_.run(); });
  }

  void write_credentials(std::string_view text) {
    options_.s3.credentials_file = directory_ / "credentials";
    std::ofstream(options_.s3.credentials_file) << text;
  }

  void stop_server() {
    runtime_.stop();
    if (thread_.joinable()) thread_.join();
  }

  std::unique_ptr<Listener> listener_;
  std::vector<std::unique_ptr<Connection>> connections_;
  std::vector<std::string> requests_;
  std::unique_ptr<ObjectStore> store_;
  std::function<void()> on_request_;
  std::thread thread_;
};

TEST_F(S3ProtocolTest, RetriesTransientErrorsOnOneConnection) {
  start_server({make_error_response(503, "SlowDown"), make_error_response(200, "InternalError", kEtagHeader),
                make_response(200, "", kEtagHeader)});
  EXPECT_TRUE(store_->put_object("x", ""));
  stop_server();
  EXPECT_EQ(requests_.size(), 3);
  EXPECT_EQ(connections_.size(), 1);
}

TEST_F(S3ProtocolTest, UploadHasTheChecksumThatObjectLockRequires) {
  start_server({make_response(200, "", kEtagHeader)});
  EXPECT_TRUE(store_->put_object("key", ""));
  stop_server();
  EXPECT_THAT(requests_.at(0), HasSubstr("content-md5: 1B2M2Y8AsgTpgAmY7PhCfg=="));
}

TEST_F(S3ProtocolTest, BacksOffWhileThrottled) {
  const std::string slow_down = make_error_response(503, "SlowDown");
  start_server({slow_down, make_response(429, ""), slow_down, slow_down, make_response(200, "", kEtagHeader)});
  const auto start_time = std::chrono::steady_clock::now();
  EXPECT_TRUE(store_->put_object("x", ""));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 100ms + 200ms + 400ms + 800ms);
}

TEST_F(S3ProtocolTest, WaitsForRetryAfterOnlyWithinTheTimeout) {
  start_server({make_error_response(503, "SlowDown", "Retry-After: 1\r\n"),
                make_error_response(503, "SlowDown", "Retry-After: 3600\r\n")});
  const auto start_time = std::chrono::steady_clock::now();
  EXPECT_THAT(store_->delete_object("x"), FailsWith(kUnavailable, "SlowDown"));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 1s);
  stop_server();
  EXPECT_EQ(requests_.size(), 2);
}

TEST_F(S3ProtocolTest, RetriesWithCredentialsThatChangedDuringTheRequest) {
  const std::string long_token(5000, 'a');
  options_.s3.profile = "lab.archive";
  write_credentials("# comment\r\n" + format_profile("default", "other") +
                    format_profile("lab.archive", long_token + "=="));
  on_request_ = [this] { write_credentials(format_profile("lab.archive", "renewed")); };
  start_server({make_error_response(400, "ExpiredToken"), make_response(204, "")});
  EXPECT_TRUE(store_->delete_object("x"));
  stop_server();
  EXPECT_THAT(requests_, testing::ElementsAre(HasSubstr("x-amz-security-token: " + long_token + "==\r\n"),
                                              HasSubstr("x-amz-security-token: renewed\r\n")));
}

TEST_F(S3ProtocolTest, UnusableCredentialsFileIsNamedButNotQuoted) {
  for (const auto& [text, cause] : std::vector<std::pair<std::string, const char*>>{
           {"", "it is empty"},
           {"[default]\nhidden", "line 2"},
           {format_profile("other", "hidden"), "no section [default]"},
           {"[default]\naws_access_key_id = hidden", "aws_secret_access_key must be"},
           {format_profile("default", "hidden\rx: y"), "aws_session_token must be"}}) {
    write_credentials(text);
    const ArchiveOptions options{.s3 = {.endpoints = {"http://127.0.0.1"},
                                        .buckets = {"bucket"},
                                        .credentials_file = options_.s3.credentials_file}};
    const auto store = create_archive_store(options, runtime_, {1});
    ASSERT_THAT(store, FailsWith(kInvalidArgument, cause));
    EXPECT_THAT(store.error().message, testing::Not(HasSubstr("hidden")));
  }
  start_server({make_response(204, "")});
  EXPECT_THAT(store_->read_object("x", 0, 1), FailsWith(kUnavailable, "archive.s3.credentials_file"));
}

TEST_F(S3ProtocolTest, IgnoresProxyVariablesAndRedirects) {
  start_server({make_error_response(307, "TemporaryRedirect", "Location: /other\r\n")});
  // As a proxy, the server would receive an absolute URL.
  setenv("http_proxy", ("http://" + listener_->get_address()).c_str(), 1);
  unsetenv("no_proxy");
  unsetenv("NO_PROXY");
  EXPECT_THAT(store_->delete_object("x"), FailsWith(kUnavailable, "status=307"));
  unsetenv("http_proxy");
  stop_server();
  EXPECT_THAT(requests_, testing::ElementsAre(testing::StartsWith("DELETE /bucket/x ")));
}

TEST_F(S3ProtocolTest, VirtualHostedAddressingPutsTheBucketInTheHost) {
  start_server({make_response(204, "")});
  options_.s3.is_virtual_hosted = true;
  const Address address = listener_->get_address();
  EXPECT_THAT(create_s3_object_store(options_.s3, "http://" + address, "bucket"),
              FailsWith(kInvalidArgument, "needs a host name"));
  const std::string authority = "localhost" + address.substr(address.rfind(':'));
  EXPECT_TRUE((*create_s3_object_store(options_.s3, "http://" + authority, "bucket"))->delete_object("a/x"));
  stop_server();
  EXPECT_THAT(requests_.at(0), testing::AllOf(testing::StartsWith("DELETE /a/x "), HasSubstr(": bucket." + authority)));
}

TEST_F(S3ProtocolTest, RetriesConflictWithConcurrentOperation) {
  start_server({make_error_response(409, "OperationAborted"), make_response(200, "", kEtagHeader)});
  EXPECT_TRUE(store_->put_object("x", ""));
}

TEST_F(S3ProtocolTest, SurvivesErrorPageOfUnclosedTagsWithDistantDate) {
  std::string page;
  for (int index = 0; index < 500'000; ++index) page += "<br>";
  start_server({make_response(502, page, "Date: Fri, 31 Dec 9999 23:59:59 GMT\r\n"), make_response(204, "")});
  EXPECT_TRUE(store_->delete_object("x"));
}

TEST_F(S3ProtocolTest, ErrorInsideStatus200IsNeverSuccess) {
  start_server({make_error_response(200, "InternalError", kEtagHeader)});
  EXPECT_THAT(store_->put_object("x", ""), FailsWith(kUnavailable, "InternalError"));
  EXPECT_THAT(store_->read_object("x", 0, 5), FailsWith(kUnavailable, "InternalError"));
  EXPECT_THAT(store_->delete_object("x"), FailsWith(kUnavailable, "InternalError"));
  EXPECT_THAT(store_->list_objects("a/"), FailsWith(kUnavailable, "InternalError"));
}

TEST_F(S3ProtocolTest, IncompleteListingIsNeverShorterListing) {
  start_server({make_response(200, "<ListBucketResult><IsTruncated>false</IsTruncated>"), make_response(200, ""),
                make_response(200, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>")});
  EXPECT_THAT(store_->list_objects("a/"), FailsWith(kUnavailable, "status=200"));
}

TEST(S3Responses, DeepNestingIsRefusedWhereverItsEndTagsAreFalse) {
  for (const std::string_view level : {"<a>", "<a><!--</a>-->", "<a><![CDATA[</a>]]>", "<a>/>", "<a b='></a>'>"}) {
    std::string body;
    for (int index = 0; index < 1'000'000; ++index) body += level;
    EXPECT_FALSE(s3::parse_listing_page(body)) << level;
  }
}

TEST(S3Responses, AcceptsAFullPageAndDeepNesting) {
  std::string body = "<?xml version='1.0'?><ListBucketResult xmlns='x'><IsTruncated>false</IsTruncated>";
  for (int index = 0; index < 1000; ++index) {
    body += "<Contents><Key>a</Key><ETag>\"b\"</ETag><Size>1</Size><Owner><ID>c</ID><Name/></Owner></Contents>";
  }
  EXPECT_EQ(s3::parse_listing_page(body + "</ListBucketResult>").value().objects.size(), 1000);
  body = "<Error><Code>Deep</Code>";
  for (const std::string_view tag : {"<a>", "</a>"}) {
    for (int index = 0; index < 3100; ++index) body += tag;
  }
  EXPECT_EQ(s3::parse_error_code(body + "</Error>"), "Deep");
}

TEST_F(S3ProtocolTest, RejectsWrongRangeAndPlain404) {
  start_server({make_response(206, "ab", "Content-Range: bytes 0-1/9\r\n"), make_response(404, "<html>proxy</html>")});
  EXPECT_THAT(store_->read_object("x", 4, 2), FailsWith(kUnavailable, "status=404"));
}

TEST_F(S3ProtocolTest, DoesNotRetryOrEchoDeniedRequest) {
  start_server({make_error_response(403, "AccessDenied")});
  const Error error = store_->read_object("x", 0, 1).error();
  EXPECT_THAT(error.message, testing::AllOf(HasSubstr("AccessDenied"), testing::Not(HasSubstr("test-access-key"))));
  stop_server();
  EXPECT_EQ(requests_.size(), 1);
}

TEST_F(S3ProtocolTest, SignsWithServerTimeAfterSkewError) {
  start_server({make_error_response(403, "RequestTimeTooSkewed", "Date: Tue, 03 Mar 2020 04:05:06 GMT\r\n"),
                make_response(204, "")});
  EXPECT_TRUE(store_->delete_object("x"));
  stop_server();
  EXPECT_THAT(requests_.back(), HasSubstr("x-amz-date: 20200303T04"));
}

TEST_F(S3ProtocolTest, SlowDownloadOutlastsTheTimeoutAndReportsItsProgress) {
  constexpr size_t kByteCount = 25;
  options_.s3.timeout = 2s;
  const std::unique_ptr<Timer> timer = runtime_.create_timer();
  std::function<void(size_t)> send_bytes = [&](size_t count) {
    if (count == 0) return;
    timer->start(100ms, [&, count] {
      connections_.back()->write("x", {});
      send_bytes(count - 1);
    });
  };
  on_request_ = [&] { send_bytes(kByteCount); };
  start_server({"HTTP/1.1 206 Reason\r\nContent-Length: 25\r\nContent-Range: bytes 0-24/25\r\n\r\n"});
  DownloadMonitor monitor;
  EXPECT_FALSE(monitor.has_slow_progress(1min));
  const Result<std::string> content =
      monitor.observe_downloads([this] { return store_->read_object("x", 0, kByteCount); });
  stop_server();
  ASSERT_TRUE(content) << content.error().message;
  EXPECT_EQ(*content, std::string(kByteCount, 'x'));
  EXPECT_EQ(requests_.size(), 1);
  EXPECT_TRUE(monitor.has_slow_progress(1min));
}

TEST_F(S3ProtocolTest, SilentServerCausesTimeout) {
  options_.s3.timeout = 50ms;
  start_server({"HTTP/1.1 206"});
  EXPECT_THAT(store_->read_object("x", 0, 1), FailsWith(kUnavailable, "timeout"));
}

TEST_F(S3ProtocolTest, CountsThePutsThatTheServerMayStillExecute) {
  start_server({make_error_response(503, "SlowDown"), make_response(200, "", kEtagHeader), make_response(504, ""),
                make_response(200, "", kEtagHeader)});
  ASSERT_TRUE(store_->put_object("refused", ""));
  EXPECT_EQ(store_->get_abandoned_put_count(), 0);
  ASSERT_TRUE(store_->put_object("abandoned", ""));
  EXPECT_EQ(store_->get_abandoned_put_count(), 1);
}

TEST_F(S3ProtocolTest, CountsAPutThatLibcurlRepeatsOnANewConnection) {
  start_server({make_response(200, "", kEtagHeader), "", make_response(200, "", kEtagHeader)});
  ASSERT_TRUE(store_->put_object("first", ""));
  ASSERT_TRUE(store_->put_object("abandoned", ""));
  EXPECT_EQ(store_->get_abandoned_put_count(), 1);
}

}  // namespace
}  // namespace storylog
