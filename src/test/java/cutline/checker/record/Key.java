package cutline.checker.record;

/** One document's place. {@code id} is the number that its {@code _id} is made from. */
public record Key(String namespace, int id) {
    @Override
    public String toString() {
        return namespace + "/" + id;
    }
}
