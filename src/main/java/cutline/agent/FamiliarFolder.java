package cutline.agent;

import cutline.owner.FolderProof;
import cutline.store.StoreAddress;
import cutline.store.Stores;

/** Keeps across restarts which folder this agent has proved, so that it can go on in that one with no peer alive. */
record FamiliarFolder(StoreAddress address, StateFolder state, String host) implements FolderProof.Memory {
    @Override
    public boolean knowsFolder() {
        return state.folderStamp(host).filter(stamp()::equals).isPresent();
    }

    @Override
    public void rememberFolder() {
        if (!knowsFolder()) {
            state.rememberFolder(host, stamp());
        }
    }

    private StateFolder.Stamp stamp() {
        return new StateFolder.Stamp(address + " " + Stores.inodesOf(address));
    }
}
