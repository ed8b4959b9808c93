package cutline.compaction;

import com.google.common.collect.Iterators;
import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.KeptBackup;
import cutline.base.Damaged;
import cutline.bson.SortKey;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import cutline.past.FeatureVersions;
import cutline.past.GroupAt;
import cutline.past.UnfinishedDrops;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Version;
import cutline.store.MissingObject;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonNull;

/**
 * A group's base for a held backup that needs a damaged object. No other backup can stand in for it, so it keeps every collection that
 * can still be read. Each of the others is withdrawn, and marked so that it never reads as empty. Release 0.3.0 heeds only its one blank document.
 */
final class Salvage implements Rewrite.Source {
    private final KeptBackup backup;
    private final KeptImages images;
    private final Set<Key> lostEntries;
    private final List<KeyRange> sound = new ArrayList<>(List.of(KeyRange.of(Key.CATALOG)));
    private final List<CatalogEntry> lost = new ArrayList<>();
    /** What is written for the collections that are not sound. */
    private final List<Version> standIns = new ArrayList<>();

    /** The databases that may show a DDL command half done. */
    private final List<String> inDoubt = new ArrayList<>();

    private Salvage(KeptBackup backup, Archive archive, Group group, RunReader reader, Supplier<GroupView> fresh) {
        this.backup = backup;
        Supplier<UnfinishedDrops> unfinished = () -> UnfinishedDrops.of(archive.view(), backup, group, reader);
        GroupView view = fresh.get();
        GroupAt state = new GroupAt(reader, view.sourcesAt(backup.time()));
        for (CatalogEntry entry : state.catalog()) {
            KeyRange range = KeyRange.of(entry.uuid());
            // The second look is for a layer that has been merged away meanwhile.
            if (isReadable(() -> state.documentsOrBlanks(range))
                    || isReadable(
                            () -> new GroupAt(reader, fresh.get().sourcesAt(backup.time())).documentsOrBlanks(range))) {
                sound.add(range);
            } else {
                fromLaterBase(entry, archive, reader, fresh).ifPresentOrElse(standIns::addAll, () -> lost.add(entry));
            }
        }
        // Without the start of a drop, a restore refuses that database.
        UnfinishedDrops drops = read(unfinished).or(() -> read(unfinished)).orElse(UnfinishedDrops.NONE);
        for (CatalogEntry entry : drops.collections()) {
            KeyRange range = KeyRange.of(entry.uuid());
            if (isReadable(() -> drops.addedTo(Cursor.of(List.of()), range))
                    || isReadable(() -> unfinished.get().addedTo(Cursor.of(List.of()), range))) {
                sound.add(range);
            } else {
                lost.add(entry);
            }
        }
        sound.sort(Comparator.comparing(KeyRange::from));
        lost.stream()
                .map(entry -> Key.of(entry.uuid(), SortKey.of(BsonNull.VALUE)))
                .forEach(key -> standIns.addAll(GroupAt.blank(key).asImage(key, backup.time(), false)));
        standIns.sort(null);
        this.lostEntries = lost.stream().map(CatalogEntry::key).collect(Collectors.toSet());
        Images withEvictions = Images.of(backup, reader, view);
        this.images = new KeptImages(
                isReadable(() -> withEvictions.versions(sound.getFirst()))
                        ? withEvictions
                        : Images.withBlanks(reader, view.sourcesAt(backup.time())),
                drops);
    }

    /** It reads the whole group. Empty if not even its catalog is left. */
    static Optional<Salvage> of(KeptBackup backup, Archive archive, Group group, RunReader reader) {
        Supplier<GroupView> fresh = () -> archive.group(group, archive.contents());
        Supplier<Cursor<?>> catalog =
                () -> Cursor.of(new GroupAt(reader, fresh.get().sourcesAt(backup.time())).catalog());
        return Stream.of(catalog, catalog).anyMatch(Salvage::isReadable)
                ? Optional.of(new Salvage(backup, archive, group, reader, fresh))
                : Optional.empty();
    }

    List<CatalogEntry> lost() {
        return lost;
    }

    List<String> inDoubt() {
        return inDoubt;
    }

    /** See {@link KeptImages#inputs}. */
    List<String> inputs() {
        return Stream.concat(lost.stream().map(CatalogEntry::namespace), images.inputs().stream())
                .toList();
    }

    @Override
    public List<RunRef> runsFor(KeyRange range) {
        return soundIn(range).stream()
                .flatMap(part -> images.runsFor(part).stream())
                .distinct()
                .toList();
    }

    @Override
    public List<Key> splitPoints(KeyRange range, long pieceBytes) {
        return soundIn(range).stream()
                .flatMap(part -> images.splitPoints(part, pieceBytes).stream())
                .toList();
    }

    @Override
    public Cursor<Version> versions(KeyRange range) {
        Cursor<Version> documents =
                Cursor.concat(soundIn(range), images::versions).map(this::markedIfLost);
        Stream<Version> others = standIns.stream().filter(each -> range.contains(each.key()));
        return Cursor.of(
                Iterators.mergeSorted(List.of(documents, others.iterator()), Comparator.naturalOrder()),
                documents::close);
    }

    private Optional<List<Version>> fromLaterBase(
            CatalogEntry entry, Archive archive, RunReader reader, Supplier<GroupView> fresh) {
        if (!Namespaces.isMetadata(entry.namespace())) {
            return Optional.empty();
        }
        GroupView view = fresh.get();
        TableFromLaterBase table = new TableFromLaterBase(view, reader, entry.uuid(), backup.time());
        return fromFirstBase(view, table::imagesFrom).or(() -> switch (entry.namespace()) {
            case FeatureVersions.COLLECTION -> table.withHigherVersion();
            case Namespaces.DDL_COORDINATORS -> {
                DdlInDoubt doubt = new DdlInDoubt(archive.view(), reader, backup);
                Optional<List<String>> databases =
                        fromFirstBase(view, base -> table.goneBy(base).flatMap(doubt::databasesChangedBy));
                databases.ifPresent(inDoubt::addAll);
                yield databases.map(_ -> List.of());
            }
            default -> Optional.empty();
        });
    }

    private static <T> Optional<T> fromFirstBase(GroupView view, Function<Base, Optional<T>> reading) {
        return view.bases().stream()
                .flatMap(base -> read(() -> reading.apply(base)).flatMap(found -> found).stream())
                .findFirst();
    }

    private Version markedIfLost(Version version) {
        if (!lostEntries.contains(version.key())) {
            return version;
        }
        byte[] marked = CatalogEntry.fromBytes(version.body()).markedLost().toBytes();
        return new Version(version.key(), version.time(), version.ordinal(), version.kind(), marked);
    }

    private List<KeyRange> soundIn(KeyRange range) {
        return sound.stream().flatMap(whole -> whole.within(range).stream()).toList();
    }

    private static boolean isReadable(Supplier<Cursor<?>> reading) {
        return read(() -> {
                    try (Cursor<?> all = reading.get()) {
                        return Iterators.size(all);
                    }
                })
                .isPresent();
    }

    /** Empty if it meets a damaged or missing object. */
    static <T> Optional<T> read(Supplier<T> reading) {
        try {
            return Optional.of(reading.get());
        } catch (Damaged damaged) {
            if (damaged.isAsWritten()) {
                throw damaged;
            }
            return Optional.empty();
        } catch (MissingObject _) {
            return Optional.empty();
        }
    }
}
