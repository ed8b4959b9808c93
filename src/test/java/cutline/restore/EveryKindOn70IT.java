package cutline.restore;

class EveryKindOn70IT extends EveryKind {
    @Override
    String version() {
        return "7.0.34";
    }
}
