package cutline.sim;

import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.Manifest;
import cutline.backup.Source;
import cutline.base.ClusterTime;
import cutline.chain.Chain;
import cutline.chain.ChainWriter;
import cutline.fold.CatalogEntry;
import cutline.image.Chunk;
import cutline.image.ImageCopy;
import cutline.image.ImageRequest;
import cutline.image.ImageState;
import cutline.job.HeldLease;
import cutline.run.Key;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;

/** Copies a {@link FakeGroup} onto the real image chain, each chunk at its own time. */
record FakeSource(World world, FakeGroup source, SimProcess process) implements Source {
    private static final int CHUNKS = 4;
    private static final int PER_CHUNK = FakeGroup.DOCUMENTS / CHUNKS;
    private static final Duration READ_TIME = Duration.ofMillis(500);

    @Override
    public Group group() {
        return source.group;
    }

    @Override
    public ClusterTime freshTime() {
        return source.tick(ClusterTime.MIN);
    }

    @Override
    public List<String> shards() {
        return world.shardNames();
    }

    @Override
    public void requireRestorable(HeldLease heldLease) {}

    @Override
    public List<String> compareCatalog(HeldLease heldLease) {
        return List.of();
    }

    @Override
    public Base copy(ImageRequest request, HeldLease heldLease) {
        Chain<ImageState, Chunk> chain = ImageCopy.chain(process.archive, request.backup(), group().id());
        ChainWriter<ImageState, Chunk> writer = heldLease.takeOver(chain);
        if (writer.state().epoch() != request.epoch()) {
            while (source.committed().isBefore(request.notBefore())) {
                source.tick(request.notBefore());
                heldLease.pause(READ_TIME);
            }
            ClusterTime from = source.committed();
            RunRef catalog = writer.put(RunWriter.write(List.of(catalogAt(from))));
            writer.commit(
                    new ImageState(request.epoch(), from, writer.tail().index() + 1, null),
                    List.of(new Chunk(List.of(catalog), from, List.of())),
                    List.of(catalog.object()));
        }
        ImageState state = writer.state();
        if (state.base() != null) {
            return state.base();
        }
        List<Chunk> chunks = new ArrayList<>();
        chain.between(state.firstLink(), writer.tail()).forEach(link -> chunks.addAll(link.entries()));
        while (chunks.size() <= CHUNKS) {
            heldLease.pause(READ_TIME);
            chunks.add(copyChunk(chunks.size() - 1, writer));
        }
        List<RunRef> runs =
                chunks.stream().flatMap(chunk -> chunk.runs().stream()).toList();
        String manifest = writer.put(Manifest.encode(runs));
        Base base = new Base(
                group().id(),
                state.epoch(),
                state.from(),
                chunks.getLast().time(),
                manifest,
                RunRef.rawBytes(runs),
                RunRef.storedBytes(runs));
        writer.commit(
                new ImageState(state.epoch(), state.from(), state.firstLink(), base), List.of(), List.of(manifest));
        return base;
    }

    private static Version catalogAt(ClusterTime time) {
        CatalogEntry entry = new CatalogEntry("db", "things", FakeGroup.COLLECTION, new BsonDocument(), List.of());
        return new Version(Key.ofCatalogEntry(FakeGroup.COLLECTION), time, 0, Version.Kind.IMAGE, entry.toBytes());
    }

    private Chunk copyChunk(int number, ChainWriter<ImageState, Chunk> writer) {
        ClusterTime time = source.committed();
        List<Version> images = source
                .stateAt(time)
                .subMap(FakeGroup.key(number * PER_CHUNK), FakeGroup.key((number + 1) * PER_CHUNK))
                .entrySet()
                .stream()
                .map(document -> new Version(
                        document.getKey(), time, 0, Version.Kind.IMAGE, FakeGroup.bytesOf(document.getValue())))
                .toList();
        List<RunRef> runs = images.isEmpty() ? List.of() : List.of(writer.put(RunWriter.write(images)));
        Chunk chunk = new Chunk(runs, time, List.of());
        writer.commitLast(
                writer.state(),
                List.of(chunk),
                runs.stream().map(RunRef::object).toList());
        return chunk;
    }
}
