package cutline.bson;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.bson.BsonType;

/** Documents here repeat names and misnumber arrays, and diffs often do not fit them. */
class DiffPropertyTest {
    private static final int DEPTH = 3;

    @Property(tries = 3000, seed = "1")
    void diffsAppliedInPlaceGiveWhatThePlainRulesGive(@ForAll long seed) {
        Random random = new Random(seed);
        int names = random.nextInt(10) == 0 ? 60 : 4;
        byte[] expected = build(out -> fields(out, random, names, DEPTH, false));
        int offset = random.nextInt(9);
        byte[] buffer = new byte[1 << 18];
        System.arraycopy(expected, 0, buffer, offset, expected.length);
        Diff patch = new Diff();
        for (int step = 0; step < 12; step++, offset = 0) {
            byte[] diff = build(out -> documentDiff(out, random, names, DEPTH));
            byte[] before = expected;
            expected = PlainDiff.apply(before, diff);
            int length = patch.prepare(buffer, offset, diff, 0);
            patch.writeTo(buffer);
            assertThat(Arrays.copyOf(buffer, length)).isEqualTo(expected);
            assertThat(Diff.apply(before, diff)).isEqualTo(expected);
        }
    }

    @Property(tries = 3000, seed = "2")
    void theLogLooksAtEveryDiffThatTheFoldCanCallAmbiguous(@ForAll long seed, @ForAll boolean replayable) {
        Random random = new Random(seed);
        byte[] document = build(out -> fields(out, random, 4, DEPTH, false));
        byte[] diff = build(out -> documentDiff(out, random, 4, DEPTH));
        Diff patch = new Diff();

        patch.prepare(document, 0, diff, 0, replayable);

        boolean isLookedAt = Irregularity.isIn(RawDocument.of(document))
                && Irregularity.canMakeAmbiguous(RawDocument.of(diff), replayable);
        assertThat(patch.isAmbiguous() && !isLookedAt).isFalse();
    }

    @Property(tries = 20_000, seed = "3")
    void anEditedDocumentAgreesWithAWalkOrDeclines(@ForAll long seed) {
        Random random = new Random(seed);
        byte[] expected = build(out -> fields(out, random, 4, DEPTH, false));
        EditedDocument edited = new EditedDocument(expected, 0, expected.length);
        Diff patch = new Diff();
        for (int step = 0; step < 30; step++) {
            byte[] diff = build(out -> documentDiff(out, random, 4, DEPTH));
            if (edited.apply(diff, 0)) {
                patch.prepare(expected, 0, diff, 0, true);
                assertThat(patch.isAmbiguous()).isFalse();
                expected = PlainDiff.apply(expected, diff);
            }
            assertThat(bytesOf(edited)).isEqualTo(expected);
        }
    }

    @Property(tries = 500, seed = "4")
    void anEditedDocumentTakesEveryDiffThatFits(@ForAll long seed) {
        FittingDiffs diffs = new FittingDiffs(new Random(seed));
        byte[] expected = diffs.document(diffs.random().nextInt(30));
        EditedDocument edited = new EditedDocument(expected, 0, expected.length);
        for (int step = 0; step < 200; step++) {
            byte[] diff = diffs.diffOf(expected);
            expected = Diff.apply(expected, diff);
            assertThat(edited.apply(diff, 0)).isTrue();
            assertThat(bytesOf(edited)).isEqualTo(expected);
        }
    }

    private static byte[] bytesOf(EditedDocument edited) {
        BsonOutput out = new BsonOutput(0);
        edited.writeTo(out);
        return out.toBytes();
    }

    private static byte[] build(Consumer<BsonOutput> content) {
        BsonOutput out = new BsonOutput(64);
        nest(out, () -> content.accept(out));
        return out.toBytes();
    }

    private static void nest(BsonOutput out, Runnable content) {
        int start = out.startDocument();
        content.run();
        out.endDocument(start);
    }

    private static void start(BsonOutput out, BsonType type, String name) {
        out.put(type.getValue());
        out.put(name.getBytes(StandardCharsets.UTF_8), 0, name.length());
        out.put(0);
    }

    private static void fields(BsonOutput out, Random random, int names, int depth, boolean array) {
        for (int i = 0, count = random.nextInt(names + 2); i < count; i++) {
            int index = random.nextInt(12) == 0 ? random.nextInt(20) : i;
            value(out, random, array ? Integer.toString(index) : "n" + random.nextInt(names), depth);
        }
    }

    private static void value(BsonOutput out, Random random, String name, int depth) {
        int choice = random.nextInt(depth > 0 ? 8 : 4);
        if (choice < 3) {
            start(out, choice == 0 ? BsonType.INT64 : BsonType.INT32, name);
            out.putLittleEndian(random.nextLong(), choice == 0 ? Long.BYTES : Integer.BYTES);
        } else if (choice == 3) {
            binary(out, random, name);
        } else {
            start(out, choice < 6 ? BsonType.DOCUMENT : BsonType.ARRAY, name);
            nest(out, () -> fields(out, random, 4, depth - 1, choice >= 6));
        }
    }

    private static void binary(BsonOutput out, Random random, String name) {
        int length = random.nextInt(8);
        start(out, BsonType.BINARY, name);
        out.putLittleEndian(length, Integer.BYTES);
        out.putLittleEndian(random.nextLong(), 1 + length);
    }

    private static void documentDiff(BsonOutput out, Random random, int names, int depth) {
        for (String section : new String[] {"d", "u", "i"}) {
            if (random.nextInt(section.equals("u") ? 2 : 5) == 0) {
                start(out, BsonType.DOCUMENT, section);
                nest(out, () -> fields(out, random, names, random.nextInt(DEPTH), false));
            }
        }
        if (random.nextInt(6) == 0) {
            start(out, BsonType.DOCUMENT, "b");
            nest(out, () -> {
                start(out, BsonType.DOCUMENT, "n" + random.nextInt(names));
                nest(out, () -> {
                    start(out, BsonType.INT32, "o");
                    out.putLittleEndian(random.nextInt(6), Integer.BYTES);
                    binary(out, random, "d");
                });
            });
        }
        for (int left = depth > 0 ? random.nextInt(3) : 0; left > 0; left--) {
            nestedDiff(out, random, "sn" + random.nextInt(names), depth - 1);
        }
    }

    private static void nestedDiff(BsonOutput out, Random random, String name, int depth) {
        start(out, BsonType.DOCUMENT, name);
        nest(
                out,
                random.nextBoolean() ? () -> documentDiff(out, random, 4, depth) : () -> arrayDiff(out, random, depth));
    }

    private static void arrayDiff(BsonOutput out, Random random, int depth) {
        start(out, BsonType.BOOLEAN, "a");
        out.put(1);
        if (random.nextInt(5) == 0) {
            start(out, BsonType.INT32, "l");
            out.putLittleEndian(random.nextInt(13), Integer.BYTES);
        }
        for (int index = random.nextInt(3); index < 12; index += 1 + random.nextInt(30)) {
            if (depth > 0 && random.nextInt(3) == 0) {
                nestedDiff(out, random, "s" + index, depth - 1);
            } else {
                value(out, random, "u" + index, depth);
            }
        }
    }
}
