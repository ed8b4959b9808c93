package cutline.undo.merge;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes one document's damage back. Only its states count, never how a write was logged. Tell it of every later write,
 * and then merge it with the live document. It holds three states, however many writes there were. A null document is
 * an absent one.
 */
public final class Reversal {
    private final @Nullable ValueReversal root;
    private final byte @Nullable [] original;
    private final byte @Nullable [] damaged;
    private byte @Nullable [] latest;

    /** @param kept the dotted paths whose newer value stays; the empty path is the whole document */
    @SuppressWarnings("ArrayRecordComponent")
    public record Merged(byte @Nullable [] document, List<String> kept) {}

    public Reversal(byte @Nullable [] original, byte @Nullable [] damaged, FieldSelection fields) {
        this.root = ValueReversal.of(
                List.of(),
                RawValue.ofDocument(original),
                RawValue.ofDocument(damaged),
                fields.differingIn(original, damaged));
        this.original = original;
        this.damaged = damaged;
        this.latest = damaged;
    }

    private Reversal(Reversal other) {
        this.root = other.root == null ? null : other.root.copy();
        this.original = other.original;
        this.damaged = other.damaged;
        this.latest = other.latest;
    }

    /** One that can be told of more writes, while this stays as it is. */
    public Reversal copy() {
        return new Reversal(this);
    }

    /** For two states of different documents, whose fields must not be mixed. It then goes back whole, or not at all. */
    public void keepWhole() {
        if (root != null) {
            root.keepWhole();
        }
    }

    /** Whether the damage left every chosen field as it was. */
    public boolean isEmpty() {
        return root == null;
    }

    public byte @Nullable [] original() {
        return original;
    }

    public byte @Nullable [] damaged() {
        return damaged;
    }

    /** The last state that it was told of. */
    public byte @Nullable [] latest() {
        return latest;
    }

    public void noteWrite(byte @Nullable [] after, Author author) {
        latest = after;
        if (root != null) {
            root.noteWrite(RawValue.ofDocument(after), author);
        }
    }

    /** It may be called again with another {@code live}. */
    public Merged mergeWith(byte @Nullable [] live) {
        List<String> kept = new ArrayList<>();
        return new Merged(
                root == null
                        ? live
                        : root.merge(RawValue.ofDocument(live), kept).toDocument(),
                kept);
    }

    /** The deepest chosen fields that the damage changed. */
    public List<List<String>> damagedPaths() {
        return root == null ? List.of() : root.paths().toList();
    }
}
