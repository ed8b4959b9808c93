package cutline.restore;

class OneShardLoadsOn70IT extends OneShardLoads {
    @Override
    String version() {
        return "7.0.34";
    }
}
