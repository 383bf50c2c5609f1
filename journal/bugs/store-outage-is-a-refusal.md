# An outage of the store at the start of a job had status 2, on which a schedule stops trying

**How it showed.** An independent review resumed a job with two saved rounds while the store answered 503. It was refused, and Python raised `Refused`.

**Cause.** Listing the location or the inputs, reading footers and samples, and asking for the quota each made a refusal of any error, and most kept only its text. With `--workers auto`, a location that could not be read was also taken to hold no job, so the job could choose other ranks and be refused by its own log.

**Fix.** A refusal keeps its cause, and `control.MayPass` decides whether trying again could help: the new `store.ErrUnavailable`, a failed connection, a 5xx or 429 of the platform, an input that changed while it was read, a failing or full disk, a port in use. Such an error is a failure, whoever marked it as a refusal. Python decides likewise for the footers and Delta logs that it reads itself, by the words of its libraries. `verify` keeps status 2 for an outage, since its 1 calls the output wrong.

**Test.** `TestOnlyWhatCannotPassRefusesAJob` at the root, `TestAnOutageOfTheLocationIsNoRefusal` and `TestAnOutageIsNotTakenForALocationWithoutAJob` in internal/location, and python/tests/test_outage.py.

**Cost.** A misspelt endpoint or host, and credentials that are missing on a machine without a metadata service, look like an outage, so they have status 1 and a schedule tries them again.

**Review.** Python still raised `Refused` for a Delta table whose store answered 500, 502, 503, 504 or 429: deltalake puts a new line and a coloured arrow in place of the colon that the pattern looked for. It did so too for any outage under a pyarrow dataset, and for a 408. These raise `Failed` now, and python/tests/test_outage.py asks the libraries themselves, against a server that gives such answers.

**A misspelt endpoint.** We weighed a refusal if DNS says that the host does not exist. The DNS of Docker, and that of Kubernetes for a headless service, say just that of a server that is down. And a wrong port refuses connections as a stopped server does. Such a refusal would bring this bug back, so at first it was not built.

Then it was, for the narrowest case: DNS says for 3 s that the host does not exist, and the server has never answered this command. A typing mistake is far more common than a job that is started while its store's container is stopped, and it cost a minute and a status that told a schedule to try for ever. The AWS SDK does not retry that error either. A name that vanishes after an answer, DNS that is down, and a wrong port are still outages. So is a misspelt host that one of Python's libraries meets first, since their errors do not tell a denial from DNS being down.

The price is status 2 for that stopped container. Nothing is changed or lost by it, and the message says to see that the server is started. The test is `TestAHostThatDNSDoesNotKnowIsNoOutageUnlessItHasAnswered` in `store/internal/s3store`.
