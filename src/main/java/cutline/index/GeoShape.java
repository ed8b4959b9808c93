package cutline.index;

import com.google.common.collect.Iterables;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.index.FacePoint.Vector;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** Reads GeoJSON lines and polygons. They are taken to be valid, as the server refuses any other under an index. */
final class GeoShape {
    private static final double HALF_TURN = 180;
    private static final int NO_FACE = -1;

    private final List<FaceShape> figures = new ArrayList<>();
    private final ShapeBounds bounds = new ShapeBounds();
    private int face = NO_FACE;
    private boolean isUsual = true;

    private GeoShape() {}

    /** The ids of its {@link Covering}. Null for another type, a shape on several faces of the cube, or any doubt. */
    static @Nullable List<Long> cellsOf(String type, Field coordinates) {
        GeoShape shape = new GeoShape();
        switch (type) {
            case "LineString" -> shape.addLine(coordinates);
            case "MultiLineString" -> shape.elementsOf(coordinates).forEach(shape::addLine);
            case "Polygon" -> shape.addPolygon(coordinates);
            case "MultiPolygon" -> shape.elementsOf(coordinates).forEach(shape::addPolygon);
            default -> shape.isUsual = false;
        }
        List<GlobeCell> first = shape.isUsual ? shape.bounds.firstCells(shape.face, Covering.FINEST_LEVEL) : null;
        return first == null ? null : Covering.of(shape.figures, first);
    }

    /** NaN if there is none, or it is of an unusual type. */
    static double nextNumber(Iterator<Field> numbers) {
        if (!numbers.hasNext()) {
            return Double.NaN;
        }
        Field number = numbers.next();
        return switch (number.type()) {
            case DOUBLE -> number.doubleValue();
            case INT32, INT64 -> (double) number.longValue();
            default -> Double.NaN;
        };
    }

    private void addLine(Field positions) {
        figures.add(new FaceShape(List.of(chain(positions)), false));
    }

    private void addPolygon(Field rings) {
        List<double[]> chains = new ArrayList<>();
        elementsOf(rings).forEach(ring -> chains.add(chain(ring)));
        figures.add(new FaceShape(chains, true));
    }

    private double[] chain(Field field) {
        Iterable<Field> positions = elementsOf(field);
        double[] chain = new double[2 * Iterables.size(positions)];
        isUsual &= chain.length > 2;
        int at = 0;
        Vector previous = null;
        for (Field position : positions) {
            Iterator<Field> numbers = elementsOf(position).iterator();
            double longitude = nextNumber(numbers);
            double latitude = nextNumber(numbers);
            bounds.addPoint(Math.toRadians(longitude), Math.toRadians(latitude));
            Vector vector = Vector.at(Math.toRadians(longitude), Math.toRadians(latitude));
            if (previous != null) {
                bounds.addEdge(previous, vector);
            }
            previous = vector;
            FacePoint point = FacePoint.of(vector);
            isUsual &= Math.abs(longitude) < HALF_TURN
                    && Math.abs(latitude) < HALF_TURN / 2
                    && (face == NO_FACE || face == point.face())
                    && Math.max(Math.abs(point.u()), Math.abs(point.v())) < 1 - FaceShape.MARGIN;
            face = point.face();
            chain[at++] = point.u();
            chain[at++] = point.v();
        }
        return chain;
    }

    private Iterable<Field> elementsOf(Field array) {
        RawDocument elements = array.type() == BsonType.ARRAY ? array.document() : null;
        isUsual &= elements != null && elements.iterator().hasNext();
        return elements == null ? List.of() : elements;
    }
}
