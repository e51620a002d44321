# A Treadle cluster with one node in each pod of a StatefulSet. To start it:
#
#   treadle key cluster.key && kubectl create secret generic treadle --from-file cluster.key
#   kubectl apply --filename treadle.yaml
#
# A driver in another pod needs the same secret as TREADLE_KEY_FILE, and TREADLE_ADDRESS=treadle:7400. In another
# namespace it also needs this one among its DNS search domains, since the nodes go by names such as treadle-0.treadle.
apiVersion: v1
kind: Service
metadata:
  name: treadle
spec:
  clusterIP: None
  # The first pods join each other, so they need names before any is ready.
  publishNotReadyAddresses: true
  selector: {app: treadle}
  ports:
    - {name: links, port: 7400}
    - {name: heartbeats, port: 7400, protocol: UDP}
    - {name: http, port: 7401}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: treadle
spec:
  serviceName: treadle
  replicas: 4 # A second copy of each object needs at least two nodes.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: treadle}
  template:
    metadata:
      labels: {app: treadle}
    spec:
      # SIGTERM drains the node. A drain takes as long as its copies need, and killing it could lose objects, so this is
      # a year. `kubectl delete pod --grace-period=1` ends one that you have given up on.
      terminationGracePeriodSeconds: 31536000
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 1000, fsGroup: 1000, fsGroupChangePolicy: OnRootMismatch}
      # Two pods on one machine would look like two machines, and so might hold both copies of an object.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: treadle}
      # Anyone may write to the top of an emptyDir, and a node refuses a folder that another user could replace.
      initContainers:
        - name: private-state
          image: treadle
          command: [mkdir, --parents, --mode=700, /volume/private]
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: state, mountPath: /volume}
      containers:
        - name: node
          image: treadle # Built from deploy/Containerfile, and pushed to your registry.
          args:
            - node
            - --listen=$(POD_IP)
            # A pod's successor has its name and another IP. Answering under that name proves the old node dead.
            - --advertise=$(POD_NAME).treadle
            - --port=7400
            - --http-port=7401
            - --join=treadle-0.treadle:7400,treadle-1.treadle:7400,treadle-2.treadle:7400
            - --dir=/state/node
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: TREADLE_HOME, value: /state/home}
            - {name: TREADLE_KEY_FILE, value: /key/cluster.key}
          ports:
            - {name: links, containerPort: 7400}
            - {name: heartbeats, containerPort: 7400, protocol: UDP}
            - {name: http, containerPort: 7401}
          # The node takes its number of CPUs and the size of its store from these limits.
          resources:
            limits: {cpu: "4", memory: 16Gi}
          # A restarted pod is ready once the copies that the old pod held are replaced. Rolling updates and the
          # disruption budget wait for that before they stop the next pod.
          readinessProbe:
            httpGet: {path: /ready, port: http}
            timeoutSeconds: 5
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: key, mountPath: /key, readOnly: true}
            - {name: state, mountPath: /state, subPath: private}
      volumes:
        - {name: key, secret: {secretName: treadle, defaultMode: 0440}}
        # The job history is copied between nodes, so the volume need not outlive its pod. Use a persistent volume if
        # the history must survive a restart of all pods at once.
        - {name: state, emptyDir: {}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: treadle
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: treadle}
