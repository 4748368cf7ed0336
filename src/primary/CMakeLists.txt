add_layer(primary ftnat_storage)
