package cutline.cli;

import cutline.cli.output.Json;
import cutline.explain.Explanation;
import cutline.explain.HostLane;
import cutline.explain.PhaseTimes;
import cutline.explain.Straggler;
import cutline.explain.WorkSpan;
import cutline.work.Cause;
import cutline.work.Spent;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt64;

/** An {@link Explanation}, for scripts and for the status page. */
final class ExplainJson {
    private static final double PRECISION = 1000;

    private ExplainJson() {}

    static BsonDocument of(Explanation explanation) {
        return Json.object(
                "id",
                explanation.subject().id(),
                "seconds",
                rounded(explanation.seconds()),
                "limitSeconds",
                rounded(explanation.limit().seconds()),
                "limit",
                explanation.limit().resource().label(),
                "phases",
                explanation.phases().stream().map(ExplainJson::phase).toList(),
                "spent",
                shares(explanation.shares()),
                "last",
                explanation.last().stream().map(ExplainJson::straggler).toList());
    }

    static BsonDocument withMembers(Explanation explanation) {
        return of(explanation)
                .append(
                        "members",
                        new BsonArray(explanation.hosts().stream()
                                .map(ExplainJson::member)
                                .toList()));
    }

    /** It is fetched every few seconds, so its members have only what their bars need. */
    static BsonDocument forPage(Explanation explanation) {
        BsonDocument page = of(explanation);
        page.putAll(Json.object(
                "kind",
                explanation.subject().kind().label(),
                "running",
                explanation.subject().isRunning(),
                "bound",
                explanation.limit().bound(),
                "members",
                explanation.hosts().stream().map(ExplainJson::bar).toList()));
        return page;
    }

    private static BsonDocument bar(Straggler late) {
        return Json.object(
                "host",
                late.host(),
                "group",
                late.lane().group().name(),
                "why",
                late.why(),
                "spans",
                late.lane().spans().stream().map(ExplainJson::times).toList());
    }

    private static BsonDocument times(WorkSpan span) {
        return Json.object("name", span.kind().label(), "start", rounded(span.start()), "end", rounded(span.end()));
    }

    private static BsonDocument phase(PhaseTimes phase) {
        return Json.object(
                "name",
                phase.name(),
                "half",
                rounded(phase.half()),
                "ninety",
                rounded(phase.ninety()),
                "last",
                rounded(phase.last()));
    }

    static BsonDocument straggler(Straggler late) {
        return Json.object("host", late.host(), "cause", late.cause().label(), "seconds", rounded(late.seconds()));
    }

    private static BsonDocument member(Straggler late) {
        HostLane lane = late.lane();
        return Json.object(
                "host",
                lane.host(),
                "group",
                lane.group().name(),
                "why",
                late.why(),
                "spent",
                shares(lane.spentBefore(lane.finish())),
                "bytes",
                lane.tally().done().bytes(),
                "storeBytes",
                lane.tally().moved().store(),
                "peerBytes",
                lane.tally().moved().peers(),
                "fileBytes",
                lane.tally().moved().files(),
                "spans",
                lane.spans().stream().map(ExplainJson::span).toList());
    }

    private static BsonDocument span(WorkSpan span) {
        return times(span).append("bytes", new BsonInt64(span.bytes())).append("spent", shares(span.spent()));
    }

    /** Each is the step between two rounded sums, so that they still add up to 1. */
    private static BsonDocument shares(Spent spent) {
        Spent shares = spent.scaledTo(1);
        BsonDocument byCause = new BsonDocument();
        double sum = 0;
        for (Cause cause : Cause.values()) {
            double before = rounded(sum);
            sum += shares.on(cause);
            byCause.append(cause.label(), new BsonDouble(rounded(rounded(sum) - before)));
        }
        return byCause;
    }

    private static double rounded(double value) {
        return Math.round(value * PRECISION) / PRECISION;
    }
}
