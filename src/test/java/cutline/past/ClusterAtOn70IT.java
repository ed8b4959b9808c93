package cutline.past;

class ClusterAtOn70IT extends ClusterAtIT {
    @Override
    String version() {
        return "7.0.34";
    }
}
