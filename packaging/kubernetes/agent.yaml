# Adds the agent to a StatefulSet whose volume claim 'data' is mongod's. See docs/kubernetes.md.
spec:
  template:
    spec:
      serviceAccountName: cutline
      terminationGracePeriodSeconds: 60
      securityContext: {runAsUser: 999, fsGroup: 999}   # mongod's user
      containers:
        - name: cutline
          image: registry.example.com/cutline:VERSION
          args: [agent, --supervised, --state-dir, /var/lib/cutline, --listen, "0.0.0.0:9477"]
          env:
            - {name: CUTLINE_NODE_FILE, value: /etc/cutline/node.uri}
            - {name: CUTLINE_KEY_FILE, value: /etc/cutline/key.json}
            - {name: CUTLINE_MEMORY, value: 2GB}
            - {name: CUTLINE_DEPLOYMENT, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
          ports:
            - {name: cutline-build, containerPort: 64017}   # beside a mongod on 27017
          resources:
            requests: {cpu: 500m, memory: 2500Mi}
            limits: {memory: 5Gi}
          volumeMounts:
            - {name: data, mountPath: /data/db}   # the same path as in mongod's container
            - {name: cutline-state, mountPath: /var/lib/cutline}
            - {name: cutline-secrets, mountPath: /etc/cutline, readOnly: true}
      volumes:
        - {name: cutline-secrets, secret: {secretName: cutline}}
