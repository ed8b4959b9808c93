package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

class MainTest {
    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();

    @Test
    void eachEndingHasItsStatusAndOneJsonValue() {
        Map<RuntimeException, Integer> statuses = Map.of(
                new Failure("why"), 1,
                new IllegalStateException("why"), 1,
                new WrongUsage("why"), 2,
                new Refused("why"), 3,
                new NoSuchDocument("why"), 4);
        statuses.forEach((thrown, status) -> {
            out.getBuffer().setLength(0);

            assertThat(run(throwing(thrown), "probe", "--json")).isEqualTo(status);

            assertThat(out.toString()).hasLineCount(1);
            BsonDocument value = BsonDocument.parse(out.toString());
            assertThat(value.getString("reason").getValue()).contains("why");
            assertThat(value.getString("state").getValue()).isEqualTo(status == 3 ? "refused" : "failed");
        });
        assertThat(err.toString()).hasLineCount(statuses.size());
    }

    @Test
    void forgetOffersNoOptionThatItRejects() {
        assertThat(Main.run(Main.commandLine("forget"), new PrintWriter(out), new PrintWriter(err), "forget", "--help"))
                .isZero();

        assertThat(out.toString())
                .contains("--id", "--cluster", "--json")
                .doesNotContain("--from", "--endpoint", "--as-of", "--ignore-later-records");
    }

    @Test
    void andStillSaysWhyItTakesNoOtherStore() {
        String[] line = "forget a.b --id 1 --from s3://other/x --endpoint http://127.0.0.1:3599".split(" ", -1);

        assertThat(Main.run(Main.commandLine("forget"), new PrintWriter(out), new PrintWriter(err), line))
                .isEqualTo(2);

        assertThat(err.toString()).contains("the cluster's own store");
    }

    @Test
    void anUnknownOptionIsWrongUsageInJsonToo() {
        assertThat(run(_ -> {}, "probe", "--nonsense", "--json")).isEqualTo(2);

        assertThat(BsonDocument.parse(out.toString()).getString("reason").getValue())
                .contains("--nonsense");
        assertThat(err.toString()).contains("cutline probe --help");
    }

    @Test
    void aFailureAfterTheResultAddsNoSecondValue() {
        Consumer<Output> answer = output -> output.result(Json.object("ok", false), "no");

        assertThat(run(answer.andThen(throwing(new Failure("late"))), "--json", "probe"))
                .isEqualTo(1);

        assertThat(out.toString().strip()).isEqualTo("{\"ok\": false}");
    }

    @Test
    void anAnswerThatCouldNotBeWrittenIsAFailure() throws IOException {
        CommandLine command =
                Main.commandLine("").addSubcommand(new Probe(output -> output.result(Json.object("ok", true), "yes")));

        try (PrintStream full = new PrintStream(new FileOutputStream("/dev/full"))) {
            PrintWriter stdout = new PrintWriter(full, true, StandardCharsets.UTF_8);
            assertThat(Main.run(command, stdout, new PrintWriter(err), "probe")).isEqualTo(1);
        }

        assertThat(err.toString()).contains("standard output could not be written");
    }

    @Test
    void anOperationThatMayBeRunningIsNamedAndNotCalledFailed() {
        assertThat(run(throwing(new UnknownOutcome("r1", "why")), "probe", "--json"))
                .isEqualTo(1);

        assertThat(BsonDocument.parse(out.toString()))
                .containsEntry("id", new BsonString("r1"))
                .containsEntry("state", new BsonString("unknown"));
    }

    @Test
    void aStrayPasswordIsNotEchoed() {
        run(_ -> {}, "probe", "ops:hunter2@host", "--json");
        run(_ -> {}, "probe", "mongodb://ops:my hunter2@host");
        run(_ -> {}, "probe", "--cluster", "mongodb://ops:my", "hunter2@host");
        run(_ -> {}, "probe", "--json=ops:my hunter2@host");
        run(_ -> {}, "probe", "--password", "hunter2");
        run(_ -> {}, "probe", "--password=hunter2");
        run(_ -> {}, "probe", "-p", "hunter2");
        run(throwing(new Failure("there is no backup ops:hunter2@host")), "probe");

        assertThat(out.toString() + err).doesNotContain("hunter2").contains("no backup ops:****@host");
    }

    @Test
    void anArgumentThatWasNotUtf8IsRefused() {
        assertThat(run(_ -> {}, "--cluster", "m\uFFFDller", "probe")).isEqualTo(2);

        assertThat(err.toString()).contains("not UTF-8");
    }

    @Test
    void aClusterBeforeTheCommandsNameIsTheOneThatItUses() {
        for (String command : List.of("status", "list", "verify", "restore --time latest --yes", "delete b1 --yes")) {
            err.getBuffer().setLength(0);
            String[] line = ("--cluster mongodb://127.0.0.1:99999 " + command).split(" ", -1);

            assertThat(Main.run(new PrintWriter(out), new PrintWriter(err), line))
                    .isEqualTo(2);

            assertThat(err.toString()).as(command).contains("--cluster").doesNotContain("which cluster", "which store");
        }
    }

    @Test
    void twoDifferentClustersAreRefused() {
        String[] line = "--cluster 127.0.0.1:99998 status --cluster 127.0.0.1:99999".split(" ", -1);

        assertThat(Main.run(new PrintWriter(out), new PrintWriter(err), line)).isEqualTo(2);

        assertThat(err.toString()).contains("given twice");
    }

    @Test
    void anUnquotedValueGetsAHint() {
        assertThat(run(_ -> {}, "probe", "MB")).isEqualTo(2);

        assertThat(err.toString()).contains("in quotes");
    }

    @Test
    void runningOutOfMemoryIsAFailureLikeAnyOther() {
        Consumer<Output> greedy = _ -> {
            throw new OutOfMemoryError();
        };

        assertThat(run(greedy, "probe", "--json")).isEqualTo(1);

        assertThat(out.toString()).contains("CUTLINE_JAVA_OPTS");
    }

    @Test
    void passwordsAreHidden() {
        run(throwing(new Failure("cannot reach mongodb://ann:hun@ter2@db1:27017")), "probe", "--json");

        assertThat(out + " " + err).doesNotContain("hun", "ter2").contains("ann:****@db1");
    }

    @Test
    void noNameSendsCommandsToTheTerminal() {
        String name = "a\u001b[2J\u009b\rb";
        Consumer<Output> everywhere = output -> {
            output.note(name);
            output.stream().printf("%s\t%n", name);
            output.result(Json.object(), name);
            throw new Failure(name);
        };

        run(everywhere, "probe");

        assertThat(out.toString()).isEqualTo("a?[2J??b\t\na?[2J??b\n");
        assertThat(err.toString()).doesNotContain("\u001b", "\u009b", "\r");
    }

    @Test
    void jsonIsPlain() {
        BsonDocument value = Json.object(
                "n",
                1L << 40,
                "t",
                List.of(ClusterTime.of(7, 1), ClusterTime.of(7, 2).bson()),
                "at",
                Instant.EPOCH,
                "no",
                null);

        assertThat(Json.plain(value))
                .isEqualTo(
                        "{\"n\": 1099511627776, \"t\": [\"7,1\", \"7,2\"], \"at\": \"1970-01-01T00:00:00Z\", \"no\": null}");
    }

    private static Consumer<Output> throwing(RuntimeException thrown) {
        return _ -> {
            throw thrown;
        };
    }

    private int run(Consumer<Output> body, String... args) {
        CommandLine command = Main.commandLine("").addSubcommand(new Probe(body));
        return Main.run(command, new PrintWriter(out), new PrintWriter(err), args);
    }

    @Command(name = "probe")
    static final class Probe implements Runnable {
        private final Consumer<Output> body;

        @Mixin
        Output output;

        Probe(Consumer<Output> body) {
            this.body = body;
        }

        @Override
        public void run() {
            body.accept(output);
        }
    }
}
