# A shard as an operator has it before Cutline comes.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: shard0}
spec:
  serviceName: shard0
  replicas: 3
  # With no node, no pod becomes ready.
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: shard0}}
  template:
    metadata: {labels: {app: shard0}}
    spec:
      containers:
        - name: mongod
          image: mongo:8.0
          args: [--shardsvr, --replSet, shard0, --port, "27017"]
          volumeMounts: [{name: data, mountPath: /data/db}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 1Ti}}
