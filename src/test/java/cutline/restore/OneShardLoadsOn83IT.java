package cutline.restore;

class OneShardLoadsOn83IT extends OneShardLoads {
    @Override
    String version() {
        return "8.3.7";
    }
}
