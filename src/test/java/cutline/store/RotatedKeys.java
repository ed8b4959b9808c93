package cutline.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** One encrypted store as two hosts see it, of which one has missed a rotation of the key. */
public record RotatedKeys(ObjectStore behind, ObjectStore ahead) {
    public static RotatedKeys over(ObjectStore raw, Path folder) throws IOException {
        Path file = folder.resolve("key.json");
        new KeyFile(file).create();
        ObjectStore behind = new MarkedStore(raw, new KeyFile(Files.copy(file, folder.resolve("behind.json"))));
        behind.create("first", new byte[0]);
        behind.delete("first");
        new KeyFile(file).rotate();
        return new RotatedKeys(behind, new MarkedStore(raw, new KeyFile(file)));
    }

    /** As if the host that has the new key had written it. */
    public void sealWithNewKey(String object) {
        byte[] plain = ahead.require(object);
        ahead.delete(object);
        ahead.create(object, plain);
    }
}
