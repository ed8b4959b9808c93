# The agent's own volume. It must outlast a restart, and holds temporary files.
- op: add
  path: /spec/volumeClaimTemplates/-
  value:
    metadata: {name: cutline-state}
    spec:
      accessModes: [ReadWriteOnce]
      resources: {requests: {storage: 20Gi}}
