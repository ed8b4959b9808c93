package cutline.past;

class ClusterAtOn83IT extends ClusterAtIT {
    @Override
    String version() {
        return "8.3.7";
    }
}
