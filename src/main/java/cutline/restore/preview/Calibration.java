package cutline.restore.preview;

import com.google.common.base.Ascii;
import cutline.control.Control;
import cutline.control.CopySpeed;
import cutline.control.Drills;
import cutline.control.Effort;
import cutline.control.Expectation;
import cutline.control.Measurement;
import cutline.control.RestoreSummary;
import cutline.control.Result;
import cutline.control.Row;
import cutline.hardware.Limit.Resource;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Corrects the model by how this cluster's restores went. A restore's error is put down to its overhead and its bulk by
 * their shares of it, so that a small one says little about rates, and a large one little about fixed costs.
 *
 * @param past those that succeeded and had been forecast, oldest first
 * @param slowness how many times as long as the model's its servers take, by its backups
 * @param measurements of its machines
 */
public record Calibration(
        List<RestoreSummary> past, double slowness, List<Measurement> measurements, DrilledCosts drilled) {
    public static final Calibration NONE = new Calibration(List.of(), 1, List.of(), DrilledCosts.NONE);

    /** A full copy's speed on the machines that the model's rates are from. A load has taken about five times as long as a copy on all. */
    private static final double COPIED_BYTES_PER_SECOND = 220e6;

    /** Each restore moves the factors half-way, so one that met an outage is soon forgotten. */
    private static final double WEIGHT_OF_THE_NEWEST = 0.5;

    private static final double LARGEST_CORRECTION = 10;
    private static final int FITTING_STEPS = 20;

    /** A block is known to whole seconds, and its upper limit is on average this much too long. */
    private static final double BLOCK_SLACK_SECONDS = 1.5;

    private static final double SUBSTANTIAL_SECONDS = 20;

    private record Factors(double overhead, double bulk) {}

    /** More cores make a copy faster still, but not the servers' writes. */
    static double slownessAt(double copiedBytesPerSecond) {
        return Math.clamp(COPIED_BYTES_PER_SECOND / copiedBytesPerSecond, 1, LARGEST_CORRECTION);
    }

    public static Calibration of(Control control) {
        return new Calibration(
                control.operations().pastRestores().stream()
                        .filter(Result::done)
                        .flatMap(result -> Stream.ofNullable(result.restore()))
                        .filter(restore -> restore.expected() != null)
                        .toList(),
                CopySpeed.usual(control).map(Calibration::slownessAt).orElse(1.0),
                Measurement.rows(control).list().stream().map(Row::value).toList(),
                DrilledCosts.of(new Drills(control)
                        .list().stream().map(Drills.Latest::trial).toList()));
    }

    /** For choosing a route. In a short restore, one election outweighs any difference between routes. */
    Calibration bySubstantialRestores() {
        return new Calibration(
                past.stream()
                        .filter(restore ->
                                modelled(restore).bulk() + modelled(restore).liveBulk() >= SUBSTANTIAL_SECONDS)
                        .toList(),
                slowness,
                measurements,
                drilled);
    }

    /** The resources of which the model has any measurement, and whether it has drills. */
    public List<String> measured() {
        Stream<String> resources = Arrays.stream(Resource.values())
                .filter(resource ->
                        measurements.stream().anyMatch(each -> each.hardware().isMeasured(resource)))
                .map(Resource::label);
        return Stream.concat(resources, Stream.of("drills").filter(_ -> !drilled.equals(DrilledCosts.NONE)))
                .toList();
    }

    /**
     * Only by the same route's restores, as routes have different bounds. One that was forecast with less knowledge of the
     * hardware does not count either, or a slow disk would be allowed for twice.
     */
    Timing correct(Request.Method method, Timing modelled) {
        List<String> measured = measured();
        List<RestoreSummary> own = past.stream()
                .filter(restore -> Ascii.equalsIgnoreCase(restore.method(), method.name()))
                .filter(restore -> expected(restore).measured().equals(measured))
                .toList();
        Effort factors = Effort.AS_MODELLED;
        double weight = 1;
        for (RestoreSummary restore : own) {
            factors = factors.times(correction(modelled(restore).times(factors), restore, weight));
            weight = WEIGHT_OF_THE_NEWEST;
        }
        return modelled.times(factors);
    }

    private static Effort correction(Effort expected, RestoreSummary restore, double weight) {
        // A partial rewind changes most of its data with no block.
        boolean partlyBlocked = Ascii.equalsIgnoreCase(restore.method(), Request.Method.REWIND.name())
                && !restore.scope().equals(Scope.EVERYTHING.toString());
        double live = restore.blocked() == null || partlyBlocked
                ? expected.live()
                : restore.blocked().toSeconds() - BLOCK_SLACK_SECONDS;
        Factors beside =
                fit(expected.overhead(), expected.bulk(), restore.took().toMillis() / 1000.0 - live, weight);
        Factors whileLive = fit(expected.liveOverhead(), expected.liveBulk(), live, weight);
        return new Effort(beside.overhead(), beside.bulk(), whileLive.overhead(), whileLive.bulk());
    }

    private static Factors fit(double overhead, double bulk, double measured, double weight) {
        double expected = overhead + bulk;
        double wanted = expected
                * Math.pow(Math.clamp(measured / expected, 1 / LARGEST_CORRECTION, LARGEST_CORRECTION), weight);
        Factors factors = new Factors(1, 1);
        for (int step = 0; step < FITTING_STEPS; step++) {
            double error = wanted / (overhead * factors.overhead() + bulk * factors.bulk());
            factors = new Factors(
                    factors.overhead() * Math.pow(error, overhead / expected),
                    factors.bulk() * Math.pow(error, bulk / expected));
        }
        return factors;
    }

    private static Effort modelled(RestoreSummary restore) {
        return expected(restore).modelled();
    }

    private static Expectation expected(RestoreSummary restore) {
        return Objects.requireNonNull(restore.expected());
    }
}
