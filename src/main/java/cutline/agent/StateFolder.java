package cutline.agent;

import cutline.archive.Group;
import cutline.base.DurableFiles;
import cutline.base.Io;
import cutline.base.Records;
import cutline.restore.files.member.MemberSetup;
import cutline.store.StoreAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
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
