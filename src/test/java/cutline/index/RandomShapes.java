package cutline.index;

import cutline.bson.Fields;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonValue;

/** Seeded, valid GeoJSON lines and polygons, from a metre to thousands of kilometres across, anywhere on the globe. */
record RandomShapes(Random random) {
    /** Some lie on the edges of cells and of faces. */
    private static final List<Double> ROUND_DEGREES = List.of(0.0, 0.0, 45.0, 10.0, 22.5, -45.0);

    BsonDocument shape() {
        double size = Math.pow(10, random.nextDouble(-5, 1.4));
        double x = degrees(180 - 5 * size);
        double y = degrees(89 - size);
        return switch (random.nextInt(6)) {
            case 0, 1 -> shape("LineString", line(x, y, size));
            case 2 -> shape("MultiLineString", array(line(x, y, size), line(x + size, y, size / 3)));
            case 3, 4 -> shape("Polygon", polygon(x, y, size));
            default -> {
                double apart = size * random.nextDouble(3);
                yield shape("MultiPolygon", array(polygon(x, y, size), polygon(x + apart, y, size / 2)));
            }
        };
    }

    private double degrees(double most) {
        return random.nextInt(30) == 0
                ? ROUND_DEGREES.get(random.nextInt(ROUND_DEGREES.size()))
                : Math.toDegrees(Math.asin(random.nextDouble(-1, 1))) * most / 90;
    }

    private BsonArray line(double x, double y, double size) {
        BsonArray line = array(position(x, y));
        int style = random.nextInt(8);
        for (int step = 1, steps = random.nextInt(1, 2 << random.nextInt(6)); step <= steps; step++) {
            double across = style == 0 ? 0 : style < 5 ? (double) step / steps : random.nextDouble(-1, 1);
            double up = style == 1 ? 0 : random.nextDouble(-1, 1) / (style < 4 ? steps : 1);
            BsonArray next = position(x + size * across, y + size * up);
            line.addAll(Collections.nCopies(random.nextInt(20) == 0 ? 2 : 1, next));
        }
        return line;
    }

    private BsonArray polygon(double x, double y, double size) {
        BsonArray rings = array(ring(x, y, size));
        if (random.nextInt(4) == 0 && size < 1) {
            rings.add(ring(x, y, size / 4));
        }
        return rings;
    }

    private BsonArray ring(double x, double y, double size) {
        List<BsonValue> ring = new ArrayList<>();
        int corners = random.nextInt(4, size < 1 ? 30 : 6);
        double turn = random.nextInt(4) == 0 ? Math.PI / 4 : random.nextDouble();
        boolean isRegular = size > 1 || random.nextBoolean();
        for (int corner = 0; corner < corners; corner++) {
            double angle = turn + 2 * Math.PI * corner / corners;
            double radius = isRegular ? size : size * random.nextDouble(0.5, 1);
            ring.add(position(x + radius * Math.cos(angle), y + radius * Math.sin(angle)));
        }
        ring.add(ring.getFirst());
        return new BsonArray(random.nextBoolean() ? ring : ring.reversed());
    }

    private BsonArray position(double x, double y) {
        return array(new BsonDouble(x), new BsonDouble(y));
    }

    private static BsonArray array(BsonValue... elements) {
        return new BsonArray(List.of(elements));
    }

    private static BsonDocument shape(String type, BsonArray coordinates) {
        return Fields.of("type", type, "coordinates", coordinates);
    }
}
