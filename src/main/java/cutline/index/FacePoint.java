package cutline.index;

/**
 * A point of the globe, as seen from its centre on the nearest face of a cube around it. There a great circle is a straight line.
 *
 * @param u with {@code v}, from -1 to 1
 */
record FacePoint(int face, double u, double v) {
    /** A point of the globe, or a direction. */
    record Vector(double x, double y, double z) {
        /** Of a longitude and a latitude in radians. */
        static Vector at(double east, double north) {
            double radius = Math.cos(north);
            return new Vector(Math.cos(east) * radius, Math.sin(east) * radius, Math.sin(north));
        }

        Vector plus(Vector other) {
            return new Vector(x + other.x, y + other.y, z + other.z);
        }

        Vector minus(Vector other) {
            return new Vector(x - other.x, y - other.y, z - other.z);
        }

        Vector cross(Vector other) {
            return new Vector(y * other.z - z * other.y, z * other.x - x * other.z, x * other.y - y * other.x);
        }

        double length() {
            return Math.sqrt(x * x + y * y + z * z);
        }
    }

    static FacePoint of(Vector point) {
        double x = point.x();
        double y = point.y();
        double z = point.z();
        if (Math.abs(z) >= Math.max(Math.abs(x), Math.abs(y))) {
            return z > 0 ? new FacePoint(2, -x / z, -y / z) : new FacePoint(5, -y / z, -x / z);
        }
        if (Math.abs(x) > Math.abs(y)) {
            return x > 0 ? new FacePoint(0, y / x, z / x) : new FacePoint(3, z / x, y / x);
        }
        return y > 0 ? new FacePoint(1, -x / y, z / y) : new FacePoint(4, z / y, -x / y);
    }
}
