package cutline.agent;

import cutline.archive.Group;
import cutline.base.DurableFiles;
import cutline.base.Io;
import cutline.base.Records;
import cutline.rebuild.seed.SeedNote;
import cutline.restore.files.member.MemberSetup;
import cutline.store.StoreAddress;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.bson.BsonDocument;

/** What an agent must know when it starts while a server is down. Several agents may share the folder. */
record StateFolder(Path folder) {
    /** So that it can fail a backup while the config group is down. */
    Optional<StoreAddress> store(Group group) {
        return read("store-" + group.id(), StoreAddress.class);
    }

    void remember(Group group, StoreAddress store) {
        write("store-" + group.id(), store);
    }

    /** So that it can finish a swap, without which the member at {@code address} does not start. */
    Optional<MemberSetup> member(String address) {
        return read(memberName(address), MemberSetup.class);
    }

    void remember(String address, MemberSetup member) {
        write(memberName(address), member);
    }

    SeedNote.Keeper seedNotes(String address) {
        String name = "seed-" + memberName(address);
        return new SeedNote.Keeper() {
            @Override
            public Optional<SeedNote> read() {
                return StateFolder.this.read(name, SeedNote.class);
            }

            @Override
            public void write(SeedNote note) {
                StateFolder.this.write(name, note);
            }

            @Override
            public void forget() {
                DurableFiles.delete(file(name));
            }
        };
    }

    public record Stamp(String value) {}

    /** A random word that outlasts restarts. It is empty if the folder cannot be written. */
    String token(String address) {
        String name = "token-" + memberName(address);
        return read(name, Stamp.class)
                .or(() -> tryWrite(name, new Stamp(UUID.randomUUID().toString())))
                .map(Stamp::value)
                .orElse("");
    }

    /** What the store's folder was known by when this agent last proved it. */
    Optional<Stamp> folderStamp(String address) {
        return read("folder-" + memberName(address), Stamp.class);
    }

    void rememberFolder(String address, Stamp stamp) {
        tryWrite("folder-" + memberName(address), stamp);
    }

    /** An agent that remembers nothing only needs more proof at its next start. */
    private Optional<Stamp> tryWrite(String name, Stamp stamp) {
        try {
            write(name, stamp);
            return Optional.of(stamp);
        } catch (UncheckedIOException _) {
            return Optional.empty();
        }
    }

    private static String memberName(String address) {
        return "member-" + address.replaceAll("[^\\w.-]", "_");
    }

    private <T extends Record> Optional<T> read(String name, Class<T> type) {
        return Io.get(() -> Files.exists(file(name))
                ? Optional.of(Records.fromDocument(BsonDocument.parse(Files.readString(file(name))), type))
                : Optional.empty());
    }

    private void write(String name, Record value) {
        Io.run(() -> Files.createDirectories(folder));
        DurableFiles.write(file(name), Records.toDocument(value).toJson().getBytes(StandardCharsets.UTF_8));
    }

    private Path file(String name) {
        return folder.resolve(name + ".json");
    }
}
