# A job in the lab got nowhere if only an AWS profile named its S3 server

**How it showed.** With `endpoint_url` in `~/.aws/config`, in the profile or in its `services`, `lockstep join` waited until its `--round-timeout`, and failed with "planning the job got nowhere". Who found it was not recorded.

**Cause.** The store takes its server from all the AWS settings, but the lab looked only at two variables to find where its proxy should lead. So did the Python package, to find where pyarrow should read.

**Fix.** The lab asks `store.Server`, which reads the settings as the store does. The Python package reads the profile too.

**Test.** `TestAStoreThatAProfileNamesIsReachable` in `internal/lab`, and `test_a_profile_can_name_the_s3_server` in `python`.

**Review.** The Python package could still find another server than the command. It overlooked `ignore_configured_endpoint_urls` and its variable, and `configparser` kept quotes, joined indented lines and gave up at a stray one. It now reads the file as Go's SDK does. `test_the_s3_server_is_the_one_that_go_s_sdk_finds`, whose answers were compared with the SDK's. Like the SDK, it also reads the credentials file: `test_the_credentials_file_can_name_the_s3_server_too`. [A comparison at random](python-finds-another-server.md) later showed more differences.

**Cost.** The lab reads the AWS settings for each service that it starts.
