package cutline.generated;

import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.Fill;
import cutline.archive.LogState;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.chain.ChainWriter;
import cutline.fold.CatalogEntry;
import cutline.lab.generated.GeneratedStore;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** Adds to a generated store's log a restore by files to its end, and then slices of scattered writes that change nothing. */
final class RestoredInPlace {
    private static final int SLICES = 30;
    private static final int DOCUMENTS_FOR_A_WRITE = 2_000;
    private static final UUID FILLED = new UUID(7, 7);

    private RestoredInPlace() {}

    static ClusterTime endOf(GeneratedStore generated) {
        return ClusterTime.of(generated.end().seconds() + SLICES, 0);
    }

    static void log(GeneratedStore generated, Archive archive) {
        ChainWriter<LogState, RunRef> log =
                archive.log(GeneratedStore.GROUP.id()).takeOver(2, "restore");
        CatalogEntry old = GeneratedStore.COLLECTION;
        CatalogEntry filled = new CatalogEntry(old.db(), old.name(), FILLED, old.options(), old.indexes());
        Fill fill = new Fill(
                null,
                Fill.ADVICE,
                "restore",
                FILLED,
                null,
                generated.end(),
                old.uuid(),
                List.of(GeneratedStore.GROUP),
                null,
                null);
        ClusterTime time = generated.end().next();
        slice(
                log,
                Stream.of(
                        new Version(old.key(), time, 0, Kind.DELETE, new byte[0]),
                        new Version(filled.key(), time, 1, Kind.INSERT, filled.toBytes()),
                        new Version(filled.key(), time.next(), 0, Kind.DDL, Records.toBytes(fill))));
        SplittableRandom random = new SplittableRandom(1);
        for (int second = 1; second <= SLICES; second++) {
            ClusterTime at = ClusterTime.of(generated.end().seconds() + second, 0);
            slice(
                    log,
                    random.ints(1 + generated.count() / DOCUMENTS_FOR_A_WRITE, 0, generated.count())
                            .mapToObj(number -> new Version(
                                    generated.key(number).in(FILLED).next(), at, 0, Kind.DELETE, new byte[0])));
        }
    }

    private static void slice(ChainWriter<LogState, RunRef> log, Stream<Version> versions) {
        RunRef run = log.put(RunWriter.write(versions.sorted().toList()));
        Epoch epoch = new Epoch(1, log.state().openEpoch().orElseThrow().start(), run.newest(), List.of(), null);
        log.commit(log.state().with(epoch, null, run.storedBytes()), List.of(run), List.of(run.object()));
    }
}
