# Commands exited with 0 when their output was lost

Found by a model that wrote none of the code.

- **How it showed.** `find` into a file on a full disk wrote a third of the documents and reported success.
- **Cause.** `PrintWriter` swallows write errors, and nothing asked for them.
- **Fix.** `Main` asks after every command, and exits with 1.
- **Test.** `MainTest.anAnswerThatCouldNotBeWrittenIsAFailure`.
