#include "storage/object_store/s3_credentials.h"

#include <fstream>

#include "unit/object_store/store_fixture.h"

namespace storylog::s3 {
namespace {

Result<Credentials> load_text(const std::string& text) {
  const TemporaryDirectory directory;
  const std::string path = std::filesystem::path(directory.get_path()) / "credentials";
  std::ofstream(path) << text;
  return load_credentials({.credentials_file = path});
}

TEST(S3Credentials, AcceptsTheSyntaxOfTheAwsTools) {
  const std::string keys = "aws_access_key_id=id\naws_secret_access_key=a#b:c\naws_session_token=token==\n";
  for (const std::string& text : std::vector<std::string>{
           "\xEF\xBB\xBF[default]\r\nAWS_ACCESS_KEY_ID: id\r\n\r\nAws_Secret_Access_Key : a#b:c\r\n"
           "aws_security_token = token==",
           "[ default ] # comment\n\taws_access_key_id = id ; comment\n  ; comment\n\taws_secret_access_key = a#b:c\n"
           "\taws_session_token = token== # comment",
           "[default]\naws_access_key_id = old\n[other]\nregion = a\nregion = b\nmalformed\n[default]\n" + keys,
           "[default]\n" + keys + "s3 =\n  aws_access_key_id = nested\n  continued\n[other]\naws_access_key_id = x"}) {
    const Result<Credentials> credentials = load_text(text);
    ASSERT_TRUE(credentials) << credentials.error().message;
    EXPECT_EQ(*credentials, (Credentials{"id", "a#b:c", "token=="})) << text;
  }
}

TEST(S3Credentials, NamesAnUnsupportedSourceOfCredentials) {
  EXPECT_THAT(load_text("[default]\ncredential_process = /bin/false"),
              FailsWith(ErrorCode::kInvalidArgument, "has credential_process, which is not supported"));
}

}  // namespace
}  // namespace storylog::s3
