# The pods' identity towards the store. On EKS, annotate it with eks.amazonaws.com/role-arn.
apiVersion: v1
kind: ServiceAccount
metadata: {name: cutline}
