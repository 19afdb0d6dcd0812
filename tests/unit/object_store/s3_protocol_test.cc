// Responses that MinIO does not produce on demand, from a scripted server.
#include <thread>

#include "storage/object_store/s3_object_store.h"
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

constexpr const char* kEtagHeader = "ETag: \"1\"\r\n";

class S3ProtocolTest : public StoreFixture {
 protected:
  void TearDown() override { stop_server(); }

  // Answers requests, which must have no body, with `responses` in order, and then repeats the last.
  void start_server(const std::vector<std::string>& responses) {
    listener_ = *runtime_.get_network().listen("127.0.0.1:0", [this, responses](std::unique_ptr<Connection> accepted) {
      Connection& connection = *connections_.emplace_back(std::move(accepted));
      const auto handle_data = [this, responses, &connection, request = std::string()](std::string_view bytes) mutable {
        if (!request.append(bytes).ends_with("\r\n\r\n")) return;
        connection.write(responses[std::min(requests_.size(), responses.size() - 1)], {});
        requests_.push_back(std::exchange(request, ""));
      };
      connection.set_handlers({nullptr, handle_data, [](const Error&) {}});
    });
    store_ = *create_s3_object_store(options_.s3, "http://" + listener_->get_address(), "bucket");
    thread_ = std::thread([this] { runtime_.run(); });
  }

  void stop_server() {
    runtime_.stop();
    if (thread_.joinable()) thread_.join();
  }

  std::unique_ptr<Listener> listener_;
  std::vector<std::unique_ptr<Connection>> connections_;
  std::vector<std::string> requests_;
  std::unique_ptr<ObjectStore> store_;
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

TEST_F(S3ProtocolTest, SilentServerCausesTimeout) {
  options_.s3.timeout = 50ms;
  start_server({"HTTP/1.1 206"});
  EXPECT_THAT(store_->read_object("x", 0, 1), FailsWith(kUnavailable, "timeout"));
}

}  // namespace
}  // namespace storylog
