package cutline.restore;

class EveryKindOn80IT extends EveryKind {
    @Override
    String version() {
        return "8.0.23";
    }
}
