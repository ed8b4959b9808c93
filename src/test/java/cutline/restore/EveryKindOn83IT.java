package cutline.restore;

class EveryKindOn83IT extends EveryKind {
    @Override
    String version() {
        return "8.3.7";
    }
}
